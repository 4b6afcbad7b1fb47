#include "exchange/group/accusations.hpp"

#include <algorithm>

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

/// Time on the way is not measured. Counting some keeps two processes from renewing a word for each other.
constexpr Duration age_per_hop = 50ms;
/// Clocks advance in ticks, so a withdrawal could otherwise seem older than what it withdraws.
constexpr Duration withdrawal_lead = 100ms;

}  // namespace

void Accusations::renew(std::vector<Rank> own, Duration now) {
  for (const Rank rank : own_) {
    if (!std::binary_search(own.begin(), own.end(), rank))
      note(words_.end(), rank, {now + withdrawal_lead, true}, now);
  }
  own_ = std::move(own);
  for (const Rank rank : own_) note(words_.end(), rank, {now, false}, now);

  std::erase_if(words_, [&](const auto& entry) { return now - entry.second.time > lifetime_; });
  std::size_t standing = 0;  // all keep the lowest ranks, so that they agree
  std::erase_if(words_, [&](const auto& entry) { return !entry.second.is_withdrawn && ++standing > limit_; });
}

void Accusations::merge(const std::vector<Accusation>& heard, Duration now) {
  auto hint = words_.begin();
  for (const Accusation& accusation : heard) {
    const Duration age = std::max<Duration>(accusation.age_ms * 1ms, -withdrawal_lead);
    if (age <= lifetime_) hint = note(hint, accusation.rank, {now - age, accusation.is_withdrawn}, now);
  }
}

Accusations::Words::iterator Accusations::note(Words::iterator hint, Rank rank, Word word, Duration now) {
  const auto place = words_.try_emplace(hint, rank, Word{Duration::min(), true});
  Word& known = place->second;
  if (word.time > known.time) {
    const bool is_news = word.is_withdrawn != known.is_withdrawn;
    has_news_ |= is_news;
    known = {word.time, word.is_withdrawn, is_news ? now : known.news_at};
  }
  return std::next(place);
}

bool Accusations::is_empty() const {
  return std::all_of(words_.begin(), words_.end(),
                     [](const auto& entry) { return entry.second.is_withdrawn; });
}

bool Accusations::has(Rank rank) const {
  const auto found = words_.find(rank);
  return found != words_.end() && !found->second.is_withdrawn;
}

std::vector<Rank> Accusations::ranks() const {
  std::vector<Rank> ranks;
  for (const auto& [rank, word] : words_) {
    if (!word.is_withdrawn && ranks.size() < limit_) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Accusation> Accusations::to_send(Duration now, Duration since) const {
  std::vector<Accusation> accusations;
  for (const auto& [rank, word] : words_) {
    if (accusations.size() == 2 * limit_) break;
    if (word.news_at < since) continue;
    const auto age_ms = static_cast<int>((now - word.time + age_per_hop) / 1ms);
    accusations.push_back({rank, age_ms, word.is_withdrawn});
  }
  return accusations;
}

}  // namespace spikemux::group
