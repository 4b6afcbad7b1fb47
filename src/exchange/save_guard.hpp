// What run() and an application's exchanges tell each other, so that no checkpoint leaves out spikes that
// have come. The application stands between the two, so they meet at the communicator that they share.
#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "spikemux/ballot.hpp"
#include "spikemux/errors.hpp"

namespace spikemux {

/// What a check throws for spikes that it has let wait, since the rule foresaw no save.
struct DeliveriesWaiting : UsageError {
  using UsageError::UsageError;
};

class SaveGuard {
 public:
  /// Throws if its owner holds spikes that the application's state lacks.
  using Check = std::function<void()>;
  /// Whether the state is saved, or the run ends, after an interval with this tally. Workers ask at once.
  using Rule = std::function<bool(const Ballot&)>;

  /// The check counts for as long as the caller keeps the result. `owner` stands for the exchange that it is
  /// about.
  [[nodiscard]] std::shared_ptr<Check> add(const void* owner, Check check) {
    std::erase_if(checks_, [](const auto& each) { return each.second.expired(); });
    auto kept = std::make_shared<Check>(std::move(check));
    checks_.emplace_back(owner, kept);
    return kept;
  }
  /// Of all exchanges, or `only` of one.
  void check(const void* only = nullptr) const {
    for (const auto& [owner, each] : checks_) {
      if (const auto alive = each.lock(); alive && (only == nullptr || only == owner)) (*alive)();
    }
  }

  /// Holds until the next call. Empty outside run().
  void set_rule(Rule rule) { rule_ = std::move(rule); }
  bool has_rule() const { return rule_ != nullptr; }
  bool saves_after(const Ballot& tally) const { return rule_ && rule_(tally); }

 private:
  std::vector<std::pair<const void*, std::weak_ptr<Check>>> checks_;
  Rule rule_;
};

}  // namespace spikemux
