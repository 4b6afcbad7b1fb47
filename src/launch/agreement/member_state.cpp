#include "launch/agreement/member_state.hpp"

#include <algorithm>
#include <array>

namespace spikemux::launch {
namespace {

/// Calls `visit` with each field that travels as it is.
template <class State, class Visit>
void for_each_number(State& state, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(state.run, state.phase, state.stop, state.revision, state.begun, state.attended, state.has_held_up,
       state.progress_timeout, state.obstacle);
}

template <class State>
auto flags_of(State& state) {
  return std::array{&state.wants_answer,      &state.begins_run,        &state.missing_are_reading,
                    &state.has_working_ranks, &state.had_other_disks,   &state.gives_up,
                    &state.has_simulated,     &state.takes_machines_in, &state.waits_outside,
                    &state.stands_aside};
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

Bytes MemberState::encode(TimePoint now, bool with_body, bool receiver_prepares) const {
  Bytes message;
  ByteWriter writer(message);
  writer.varint(0);
  put_history(writer, history);
  for_each_number(*this, [&](const auto& field) { writer.put(field); });
  for (const bool* flag : flags_of(*this)) writer.varint(*flag ? 1 : 0);
  for (const MachineSet* machines :
       {&missing, &unready, &starved, &to_call, &unanswering, &heard, &tried_in_vain, &disk_mates})
    put_machines(writer, *machines);
  writer.array(!terms || receiver_prepares ? ByteView(folder_state) : ByteView());
  writer.array(objection);
  for (const auto& machine : {unreachable, evicting_leader}) writer.varint(machine ? *machine + 1 : 0);
  if (!terms) return message;
  writer.put(terms->run);
  writer.put(terms->digest);
  writer.array(with_body ? ByteView(terms->body) : ByteView());
  writer.put(Duration(now - terms->drafted));
  writer.varint(terms->revision);
  writer.put(terms->command);
  return message;
}

std::optional<MemberState> MemberState::decode(ByteView message, Machine machine_count, TimePoint now) try {
  ByteReader reader(message);
  if (reader.get<std::uint8_t>() != 0) return {};
  MemberState state{get_history(reader, machine_count)};
  for_each_number(state, [&]<class Field>(Field& field) { field = reader.get<Field>(); });
  for (bool* flag : flags_of(state)) *flag = reader.varint() != 0;
  for (MachineSet* machines : {&state.missing, &state.unready, &state.starved, &state.to_call,
                               &state.unanswering, &state.heard, &state.tried_in_vain, &state.disk_mates})
    *machines = get_machines(reader, machine_count);
  state.folder_state = reader.array<std::byte>();
  state.objection = reader.text();
  for (std::optional<Machine>* machine : {&state.unreachable, &state.evicting_leader}) {
    if (const std::uint64_t number = reader.varint() - 1; number < machine_count) *machine = number;
  }
  if (reader.rest().empty()) return state;
  state.terms = Terms{reader.get<std::uint64_t>(),  reader.get<Digest>(), reader.array<std::byte>(),
                      now - reader.get<Duration>(), reader.varint(),      reader.get<std::uint64_t>()};
  return state;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::launch
