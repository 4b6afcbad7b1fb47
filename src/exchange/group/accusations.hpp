// The ranks that some process found at fault. The newest word on each counts, and fades unless it is renewed.
// Times are on the holder's own clock, and travel as ages.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "exchange/group/wire.hpp"

namespace spikemux::group {

class Accusations {
 public:
  Accusations(Duration lifetime, std::size_t limit) : lifetime_(lifetime), limit_(limit) {}

  /// Sets whom this process accuses itself, ascending, and withdraws its other accusations.
  void renew(std::vector<Rank> own, Duration now);
  void merge(const std::vector<Accusation>& heard, Duration now);
  /// Forgets all hearsay.
  void clear() { words_.clear(); }

  bool is_empty() const;
  bool has(Rank rank) const;
  /// With the withdrawn ones.
  std::size_t words() const { return words_.size(); }
  std::vector<Rank> ranks() const;
  /// The words that were made or withdrawn here at `since` or later.
  std::vector<Accusation> to_send(Duration now, Duration since) const;
  /// Whether ranks() has changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  struct Word {
    Duration time;
    bool is_withdrawn;
    Duration news_at{};
  };

  using Words = std::map<Rank, Word>;

  /// Returns the place after the word, which is a good `hint` for the next rank.
  Words::iterator note(Words::iterator hint, Rank rank, Word word, Duration now);

  Duration lifetime_;
  std::size_t limit_;
  Words words_;
  std::vector<Rank> own_;
  bool has_news_ = false;
};

}  // namespace spikemux::group
