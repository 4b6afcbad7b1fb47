#include "launch/agreement/card.hpp"

namespace spikemux::launch {

Bytes Card::encode(Machine hosts, TimePoint now, bool with_body) const {
  Bytes message;
  ByteWriter writer(message);
  writer.varint(0);
  put_history(writer, history, hosts);
  writer.put(run);
  writer.array(holdings);
  writer.varint(terms ? 1 : 0);
  if (terms) {
    writer.put(terms->run);
    writer.put(terms->digest);
    writer.array(with_body ? ByteView(terms->body) : ByteView());
    writer.put(Duration(now - terms->drafted));
  }
  put_hosts(writer, missing, hosts);
  writer.array(objection);
  for (const bool flag : {is_fit, wants_stop, wants_answer}) writer.varint(flag ? 1 : 0);
  return message;
}

std::optional<Card> Card::decode(ByteView message, Machine hosts, TimePoint now) try {
  ByteReader reader(message);
  if (reader.get<std::uint8_t>() != 0) return {};
  Card card{get_history(reader, hosts), reader.get<std::uint64_t>(), reader.array<std::byte>()};
  if (reader.varint() != 0)
    card.terms = Terms{reader.get<std::uint64_t>(), reader.get<Digest>(), reader.array<std::byte>(),
                       now - reader.get<Duration>()};
  card.missing = get_hosts(reader, hosts);
  card.objection = reader.text();
  for (bool* flag : {&card.is_fit, &card.wants_stop, &card.wants_answer}) *flag = reader.varint() != 0;
  return card;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::launch
