#include "launch/agreement/hearsay.hpp"

#include <algorithm>
#include <set>
#include <unordered_map>

namespace spikemux::launch {
namespace {

/// In ticks. Older news is left from before this member's own pause.
constexpr std::int64_t oldest_passed_on = 40;

}  // namespace

const Hearsay::Account* Hearsay::account_of(const Bytes& encoded) {
  if (const auto known = accounts_.find(encoded); known != accounts_.end()) return &*known;
  std::optional<MemberState> state = MemberState::decode(encoded, entries_.size(), TimePoint());
  if (!state) throw FormatError("a machine's state is damaged");
  return &*accounts_.emplace(encoded, std::move(*state)).first;
}

void Hearsay::note(Machine from, const MemberState& state, TimePoint now) {
  const TimePoint drafted = state.terms ? state.terms->drafted : now;  // so that no age is encoded
  Entry& entry = entries_[from];
  entry = {account_of(state.encode(drafted, false)), std::max(entry.stamp, (now - clock_began_) / tick), 0};
}

// After the clock come the states, in order, each without the bytes that it shares with the one before. Then
// come stretches of machines that have one state, or none. Each machine with a state has the age of its
// stamp.
Bytes Hearsay::encode(TimePoint now) const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.put(Duration(now - clock_began_));
  writer.varint(accounts_.size());
  std::unordered_map<const Account*, std::size_t> numbers{{nullptr, 0}};
  ByteView last;
  for (const Account& account : accounts_) {
    const ByteView next = account.first;
    const std::size_t shared = std::ranges::mismatch(last, next).in2 - next.begin();
    writer.varint(shared);
    writer.array(next.subspan(shared));
    numbers.emplace(&account, numbers.size());
    last = next;
  }
  const std::int64_t present = (now - clock_began_) / tick;
  const auto told_of = [&](const Entry& entry) {
    return present - entry.stamp <= oldest_passed_on ? entry.account : nullptr;
  };
  for (auto first = entries_.begin(); first != entries_.end();) {
    const Account* account = told_of(*first);
    const auto end =
        std::find_if(first, entries_.end(), [&](const Entry& each) { return told_of(each) != account; });
    writer.varint(end - first);
    writer.varint(numbers.at(account));
    for (; account != nullptr && first != end; ++first)
      bytes.push_back(static_cast<std::byte>(present - first->stamp));
    first = end;
  }
  return bytes;
}

void Hearsay::merge(ByteView theirs, TimePoint now) try {
  ByteReader reader(theirs);
  const auto their_clock = reader.get<Duration>();
  if (their_clock < Duration()) return;
  clock_began_ = std::min<TimePoint>(clock_began_, now - their_clock);
  const std::int64_t their_present = their_clock / tick;
  std::vector<Bytes> states(reader.count());
  ByteView last;
  for (Bytes& state : states) {
    ByteWriter(state).raw(ByteReader(last).raw(reader.varint()));
    ByteWriter(state).raw(reader.view());
    last = state;
  }
  std::vector<const Account*> accounts(states.size());  // only those with news, or old ones would go round
  for (std::size_t first = 0; first < entries_.size();) {
    const std::uint64_t length = reader.varint(), number = reader.varint();
    if (length > entries_.size() - first || number > states.size()) return;
    const ByteView ages = reader.raw(number == 0 ? 0 : length);
    for (std::size_t i = 0; i < ages.size(); ++i) {
      const std::int64_t stamp = their_present - std::to_integer<int>(ages[i]);
      if (stamp <= entries_[first + i].stamp) continue;
      const Account*& account = accounts[number - 1];
      if (account == nullptr) account = account_of(states[number - 1]);
      entries_[first + i] = {account, stamp, 0};
    }
    first += length;
  }
} catch (const FormatError&) {  // Dropped like any other damaged message.
}

bool Hearsay::is_rare(const Entry& entry) const {
  return has_slow_answers_ || (entry.account != nullptr && entry.account->second.has_slow_answers);
}

bool Hearsay::is_late(Machine machine) const {
  const Entry& entry = entries_[machine];
  return entry.ticks_without_news > (is_rare(entry) ? ticks_answering_if_slow : ticks_answering);
}

void Hearsay::on_tick(bool has_slow_answers) {
  has_slow_answers_ = has_slow_answers;
  std::set<const Account*> used;
  const Account* last = nullptr;
  for (Entry& entry : entries_) {
    count_up(entry.ticks_without_news);
    if (entry.ticks_without_news > (is_rare(entry) ? ticks_present_if_slow : ticks_present))
      entry.account = nullptr;
    if (entry.account != last) used.insert(last = entry.account);
  }
  std::erase_if(accounts_, [&](const auto& each) { return !used.contains(&each); });
}

}  // namespace spikemux::launch
