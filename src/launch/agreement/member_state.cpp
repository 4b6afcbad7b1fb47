#include "launch/agreement/member_state.hpp"

#include <algorithm>
#include <array>

namespace spikemux::launch {
namespace {

/// Calls `visit` with each field that travels as it is.
template <class State, class Visit>
void for_each_number(State& state, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(state.run, state.phase, state.stop, state.revision, state.begun, state.attended,
       state.progress_timeout, state.obstacle);
}

template <class State>
auto flags_of(State& state) {
  return std::array{&state.wants_answer,      &state.begins_run,        &state.missing_are_reading,
                    &state.has_working_ranks, &state.had_other_disks,   &state.gives_up,
                    &state.has_simulated,     &state.takes_machines_in, &state.waits_outside,
                    &state.is_in_trouble,     &state.has_starved_ranks, &state.expects_eviction,
                    &state.has_slow_answers};
}

}  // namespace

bool MemberState::outdates(const MemberState& settled) const {
  if (!settled.terms) return false;
  if (run != settled.run) return settled.phase == Phase::ending && (run != 0 || begins_run);
  if (begun > settled.attended) return true;
  if (terms) return terms->digest != settled.terms->digest && terms->revision > settled.terms->revision;
  return revision > settled.terms->revision;
}

bool MemberState::wait_for_other_half(const Generation& tried) {
  if (!history.is_contested(tried)) return false;
  tried_in_vain = tried.machines;
  if (history.latest() == tried) history.entered = {{tried.number + 1, history.ran.machines}};
  return true;
}

void MemberState::learn_from(const RankHealth& ranks, const Generation& generation) {
  if ((history.is_contested(generation) ? ranks.started : ranks.joined) != 0)
    history.learn_that_it_ran(generation);
  attended = std::max(attended, ranks.joined);
  if (ranks.started == 0) return;
  begun = std::max(begun, ranks.started);
  had_other_disks = ranks.had_other_disks;
  has_simulated = true;
  tried_in_vain.clear();
}

// What differs most between machines comes last; see Hearsay::encode().
Bytes MemberState::encode(TimePoint now, bool with_body, bool receiver_prepares) const {
  Bytes message;
  ByteWriter writer(message);
  writer.varint(0);
  put_history(writer, history);
  writer.varint(terms ? 1 : 0);
  if (terms) {
    writer.put(terms->run);
    writer.put(terms->digest);
    writer.array(with_body ? ByteView(terms->body) : ByteView());
    writer.put(Duration(now - terms->drafted));
    writer.varint(terms->revision);
    writer.put(terms->command);
  }
  writer.array(!terms || receiver_prepares ? ByteView(folder_state) : ByteView());
  writer.array(objection);
  writer.array(hearsay);
  for_each_number(*this, [&](const auto& field) { writer.put(field); });
  std::uint64_t flags = 0;
  for (const bool* flag : flags_of(*this)) flags = flags << 1 | (*flag ? 1 : 0);
  for (const MachineSet* machines : {&missing, &unready, &tried_in_vain, &disk_mates})
    put_machines(writer, *machines);
  writer.varint(flags);
  writer.varint(std::chrono::ceil<std::chrono::milliseconds>(has_held_up).count());
  writer.varint(unreachable ? *unreachable + 1 : 0);
  put_machines(writer, unanswering);
  return message;
}

std::optional<MemberState> MemberState::decode(ByteView message, Machine machine_count, TimePoint now) try {
  ByteReader reader(message);
  if (reader.get<std::uint8_t>() != 0) return {};
  MemberState state{get_history(reader, machine_count)};
  if (reader.varint() != 0) {
    state.terms = Terms{reader.get<std::uint64_t>(),  reader.get<Digest>(), reader.array<std::byte>(),
                        now - reader.get<Duration>(), reader.varint(),      reader.get<std::uint64_t>()};
  }
  state.folder_state = reader.array<std::byte>();
  state.objection = reader.text();
  state.hearsay = reader.array<std::byte>();
  for_each_number(state, [&]<class Field>(Field& field) { field = reader.get<Field>(); });
  for (MachineSet* machines : {&state.missing, &state.unready, &state.tried_in_vain, &state.disk_mates})
    *machines = get_machines(reader, machine_count);
  const auto flags = flags_of(state);
  const std::uint64_t bits = reader.varint();
  for (std::size_t i = 0; i < flags.size(); ++i) *flags[i] = (bits >> (flags.size() - 1 - i) & 1) != 0;
  state.has_held_up = std::chrono::milliseconds(reader.varint());
  if (const std::uint64_t number = reader.varint() - 1; number < machine_count) state.unreachable = number;
  state.unanswering = get_machines(reader, machine_count);
  return state;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::launch
