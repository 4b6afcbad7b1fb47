#include "exchange/group/wire.hpp"

namespace spikemux::group {
namespace {

ByteView wire_bytes(const Header& header) { return bytes_of(header).first(header_bytes); }

Digest checksum_of(ByteView header, ByteView payload, Rank from, Rank to) {
  return checksum(header.subspan(sizeof(Digest)), checksum(payload) ^ (std::uint64_t{from} << 32 | to));
}

void check_rank(Rank rank, Rank size) {
  if (rank >= size) throw FormatError("a message names a rank that the run does not have");
}

/// No sign has this bit. It says that the number of its repeats follows.
constexpr LifeSign repeats = 0x8000;

void put_signs(ByteWriter& writer, const std::vector<LifeSign>& signs) {
  for (auto first = signs.begin(); first != signs.end();) {
    const auto end = std::find_if(first, signs.end(), [&](LifeSign sign) { return sign != *first; });
    writer.put<LifeSign>(end - first > 1 ? *first | repeats : *first);
    if (end - first > 1) writer.varint(end - first);
    first = end;
  }
}

std::vector<LifeSign> get_signs(ByteReader& reader, Rank size) {
  std::vector<LifeSign> signs;
  signs.reserve(size);
  while (!reader.rest().empty() && signs.size() <= size) {
    const auto sign = reader.get<LifeSign>();
    const std::uint64_t count = (sign & repeats) != 0 ? reader.varint() : 1;
    signs.insert(signs.end(), std::min<std::uint64_t>(count, size + 1),
                 static_cast<LifeSign>(sign & ~repeats));
  }
  if (signs.size() != size) throw FormatError("a status is for another number of ranks");
  return signs;
}

}  // namespace

ByteView seal(Header& header, ByteView payload, Rank from, Rank to) {
  header.checksum = checksum_of(wire_bytes(header), payload, from, to);
  return wire_bytes(header);
}

std::optional<Message> unseal(ByteView bytes, std::uint64_t run, Rank from, Rank to) {
  if (bytes.size() < header_bytes) return std::nullopt;
  Message message{{}, bytes.subspan(header_bytes)};
  const Header& header = message.header;
  std::memcpy(static_cast<void*>(&message.header), bytes.data(), header_bytes);
  const bool valid = header.version == protocol_version && header.run == run && header.from != 0 &&
                     header.kind <= Kind::answer && header.stream < stream_count &&
                     header.checksum == checksum_of(bytes.first(header_bytes), message.payload, from, to);
  return valid ? std::optional(message) : std::nullopt;
}

Bytes encode(const Status& status) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.put(status.stamp);
  writer.put(status.echo);
  writer.varint(status.echo_held.count());
  writer.put(status.done_step);
  writer.put(status.saved_step);
  writer.varint(status.awaits ? index_of(*status.awaits) : channel_count);
  writer.varint(status.wants_reply);
  writer.varint(status.are_signs_complete);
  writer.array(status.missing);
  writer.varint(status.slack / std::chrono::milliseconds(1));
  put_signs(writer, status.signs);
  return bytes;
}

Status decode_status(ByteView bytes, Rank size) {
  ByteReader reader(bytes);
  Status status;
  status.stamp = reader.get<std::uint64_t>();
  status.echo = reader.get<std::uint64_t>();
  status.echo_held = std::max(Duration(reader.varint()), Duration{});
  status.done_step = reader.get<Step>();
  status.saved_step = reader.get<Step>();
  if (const auto channel = reader.varint(); channel < channel_count)
    status.awaits = static_cast<Channel>(channel);
  status.wants_reply = reader.varint() != 0;
  status.are_signs_complete = reader.varint() != 0;
  status.missing = reader.array<Rank>();
  status.slack = std::chrono::milliseconds(static_cast<std::uint16_t>(reader.varint()));
  status.signs = get_signs(reader, size);
  return status;
}

Bytes encode(const Verdict& verdict) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.put(verdict.cause);
  writer.put(verdict.origin);
  writer.put(verdict.code);
  writer.array(verdict.missing);
  writer.array(verdict.reason);
  writer.array(verdict.launchers);
  writer.put(verdict.joined);
  writer.varint(verdict.wants_reply);
  return bytes;
}

Verdict decode_verdict(ByteView bytes, Rank size) {
  ByteReader reader(bytes);
  Verdict verdict;
  verdict.cause = reader.get<Verdict::Cause>();
  verdict.origin = reader.get<Rank>();
  verdict.code = reader.get<std::int32_t>();
  verdict.missing = reader.array<Rank>();
  verdict.reason = reader.text();
  verdict.launchers = reader.array<std::uint64_t>();
  verdict.joined = reader.get<Epoch>();
  verdict.wants_reply = reader.varint() != 0;
  if (verdict.cause > Verdict::Cause::timed_out) throw FormatError("a verdict has an unknown cause");
  check_rank(verdict.origin, size);
  for (const Rank rank : verdict.missing) check_rank(rank, size);
  return verdict;
}

}  // namespace spikemux::group
