#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

bool MemberState::outdates(const MemberState& settled) const {
  if (!settled.terms) return false;
  if (run != settled.run) return settled.phase == Phase::ending && (run != 0 || begins_run);
  if (history.commands_ended > settled.terms->commands_ended) return true;
  // Two leaders of one command may draft terms from different folders.
  if (terms) return terms->digest != settled.terms->digest && terms->revision > settled.terms->revision;
  return revision > settled.terms->revision;
}

Bytes MemberState::encode(Machine machine_count, TimePoint now, bool with_body) const {
  Bytes message;
  ByteWriter writer(message);
  writer.varint(0);
  put_history(writer, history, machine_count);
  writer.put(run);
  writer.array(folder_state);
  writer.varint(terms ? 1 : 0);
  if (terms) {
    writer.put(terms->run);
    writer.put(terms->digest);
    writer.array(with_body ? ByteView(terms->body) : ByteView());
    writer.put(Duration(now - terms->drafted));
    writer.varint(terms->revision);
    writer.varint(terms->commands_ended);
  }
  put_machines(writer, missing, machine_count);
  writer.array(objection);
  for (const bool flag : {has_working_ranks, wants_answer, begins_run, names_evict_after, missing_are_reading,
                          gave_up_vote, shares_disk})
    writer.varint(flag ? 1 : 0);
  writer.put(stop);
  writer.put(phase);
  put_machines(writer, unready, machine_count);
  writer.varint(revision);
  writer.put(evict_after.value_or(Duration()));
  put_machines(writer, starved, machine_count);
  put_machines(writer, long_missed, machine_count);
  for (const Duration limit : {timeout, progress_timeout, shortest_progress_timeout, slept})
    writer.put(limit);
  writer.put(epoch_began ? Duration(now - *epoch_began) : Duration());
  writer.put(saved);
  for (const std::uint64_t number : {question, answer}) writer.put(number);
  return message;
}

std::optional<MemberState> MemberState::decode(ByteView message, Machine machine_count, TimePoint now) try {
  ByteReader reader(message);
  if (reader.get<std::uint8_t>() != 0) return {};
  MemberState state{get_history(reader, machine_count), reader.get<std::uint64_t>(),
                    reader.array<std::byte>()};
  if (reader.varint() != 0)
    state.terms = Terms{reader.get<std::uint64_t>(),  reader.get<Digest>(), reader.array<std::byte>(),
                        now - reader.get<Duration>(), reader.varint(),      reader.varint()};
  state.missing = get_machines(reader, machine_count);
  state.objection = reader.text();
  for (bool* flag :
       {&state.has_working_ranks, &state.wants_answer, &state.begins_run, &state.names_evict_after,
        &state.missing_are_reading, &state.gave_up_vote, &state.shares_disk})
    *flag = reader.varint() != 0;
  state.stop = reader.get<Stop>();
  state.phase = reader.get<Phase>();
  state.unready = get_machines(reader, machine_count);
  state.revision = reader.varint();
  if (const auto evict_after = reader.get<Duration>(); evict_after > Duration())
    state.evict_after = evict_after;
  state.starved = get_machines(reader, machine_count);
  state.long_missed = get_machines(reader, machine_count);
  for (Duration* limit :
       {&state.timeout, &state.progress_timeout, &state.shortest_progress_timeout, &state.slept})
    *limit = reader.get<Duration>();
  if (const auto age = reader.get<Duration>(); age > Duration()) state.epoch_began = now - age;
  state.saved = reader.get<Step>();
  for (std::uint64_t* number : {&state.question, &state.answer}) *number = reader.get<std::uint64_t>();
  return state;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::launch
