// What a member has lately heard of each machine, from that machine or through others. It travels with every
// call and answer, so all members know the same, and none needs a link to all.
//
// Whoever gets a machine's own message stamps it with the time, by a clock that all members share: each sets
// its own forward to any that it hears of. Only a later stamp is news. So the last word of a dead machine
// cannot stay fresh by going round, however long a message is under way.
//
// Most machines say the same. A message has each different state once, and a byte for each machine.
#pragma once

#include <algorithm>
#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

class Hearsay {
 public:
  Hearsay(Machine machine_count, TimePoint now) : entries_(machine_count), clock_began_(now) {}

  /// For a message of `from` itself. `state` must have only what others need to know.
  void note(Machine from, const MemberState& state, TimePoint now);
  /// Takes in what another's encode() gave. The rest of a damaged one is dropped.
  void merge(ByteView theirs, TimePoint now);
  Bytes encode(TimePoint now) const;
  /// News is rarer, and lasts longer, if this member or the machine that it is about has slow answers.
  void on_tick(bool has_slow_answers);

  /// Whether the last calls brought no news of a machine that has a state.
  bool is_late(Machine machine) const;
  /// Null without recent news. Machines that say the same have the same pointer, until the next change.
  const MemberState* state_of(Machine machine) const {
    return entries_[machine].account != nullptr ? &entries_[machine].account->second : nullptr;
  }

 private:
  struct Precedes {
    bool operator()(ByteView one, ByteView other) const {
      return std::ranges::lexicographical_compare(one, other);
    }
  };
  using Accounts = std::map<Bytes, MemberState, Precedes>;  // by their encoding
  using Account = Accounts::value_type;

  struct Entry {
    const Account* account = nullptr;  // while there is recent news
    std::int64_t stamp = -1;           // in ticks
    std::uint32_t ticks_without_news = ~0U;
  };

  const Account* account_of(const Bytes& encoded);
  bool is_rare(const Entry& entry) const;

  std::vector<Entry> entries_;
  Accounts accounts_;
  TimePoint clock_began_;
  bool has_slow_answers_ = false;
};

}  // namespace spikemux::launch
