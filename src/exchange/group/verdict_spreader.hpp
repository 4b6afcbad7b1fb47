// Spreads how the run ended. The first verdict that a process makes or hears is the one it keeps.
#pragma once

#include <optional>
#include <set>

#include "exchange/group/roster.hpp"

namespace spikemux::group {

class VerdictSpreader {
 public:
  explicit VerdictSpreader(Roster& roster) : roster_(roster) {}

  const std::optional<Verdict>& verdict() const { return verdict_; }
  /// Tells `others` once, and the neighbours until they confirm it, unless they are `silent`.
  void declare(Verdict verdict, const std::vector<Rank>& others, const std::vector<Rank>& silent);
  /// Whether to take over a peer's verdict. It may be that of an earlier command, or of a replaced process.
  bool believes(Rank from, const Verdict& verdict) const;
  /// After declare(): `from` has a verdict too.
  void on_verdict(Rank from, bool wants_reply);
  void tell(Rank to, bool wants_reply = true);
  void repeat();
  /// The peers that may not know the verdict yet.
  const std::set<Rank>& unconfirmed() const { return unconfirmed_; }

 private:
  Roster& roster_;
  std::optional<Verdict> verdict_;
  std::set<Rank> unconfirmed_;
};

/// Such as "ranks 4-7 on cn02, 9 on cn03".
std::string describe_ranks(const std::vector<Rank>& ascending, const Machines& machines);

}  // namespace spikemux::group
