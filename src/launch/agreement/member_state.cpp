#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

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
  }
  put_machines(writer, missing, machine_count);
  writer.array(objection);
  for (const bool flag : {has_working_ranks, wants_stop, wants_answer}) writer.varint(flag ? 1 : 0);
  return message;
}

std::optional<MemberState> MemberState::decode(ByteView message, Machine machine_count, TimePoint now) try {
  ByteReader reader(message);
  if (reader.get<std::uint8_t>() != 0) return {};
  MemberState state{get_history(reader, machine_count), reader.get<std::uint64_t>(),
                    reader.array<std::byte>()};
  if (reader.varint() != 0)
    state.terms = Terms{reader.get<std::uint64_t>(), reader.get<Digest>(), reader.array<std::byte>(),
                        now - reader.get<Duration>()};
  state.missing = get_machines(reader, machine_count);
  state.objection = reader.text();
  for (bool* flag : {&state.has_working_ranks, &state.wants_stop, &state.wants_answer})
    *flag = reader.varint() != 0;
  return state;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::launch
