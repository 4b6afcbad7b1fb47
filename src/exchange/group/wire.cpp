#include "exchange/group/wire.hpp"

#include <utility>

namespace spikemux::group {
namespace {

ByteView wire_bytes(const Header& header) { return bytes_of(header).first(header_bytes); }

Digest checksum_of(ByteView header, ByteView payload, Rank from, Rank to) {
  return checksum(header.subspan(sizeof(Digest)), checksum(payload) ^ (std::uint64_t{from} << 32 | to));
}

void check_rank(Rank rank, Rank size) {
  if (rank >= size) throw FormatError("a message names a rank that the run does not have");
}

/// Keeps ages positive. A withdrawal's lies a little in the future.
constexpr int age_bias_ms = 1000;

/// In about three bytes each, as a stall can spread thousands.
void write_accusations(ByteWriter& writer, const std::vector<Accusation>& ascending) {
  writer.varint(ascending.size());
  Rank previous = 0;
  for (const Accusation& accusation : ascending) {
    writer.varint(accusation.rank - std::exchange(previous, accusation.rank));
    writer.varint(2 * (accusation.age_ms + age_bias_ms) + (accusation.is_withdrawn ? 1 : 0));
  }
}

std::vector<Accusation> read_accusations(ByteReader& reader, Rank size) {
  std::vector<Accusation> accusations;
  Rank rank = 0;
  for (std::uint64_t count = reader.varint(); count > 0; --count) {
    check_rank(rank += static_cast<Rank>(reader.varint()), size);
    const auto word = static_cast<std::uint16_t>(reader.varint());
    accusations.push_back({rank, word / 2 - age_bias_ms, word % 2 != 0});
  }
  return accusations;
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
                     header.kind <= Kind::verdict && header.lane < lane_count &&
                     header.checksum == checksum_of(bytes.first(header_bytes), message.payload, from, to);
  return valid ? std::optional(message) : std::nullopt;
}

Bytes encode(const Status& status) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.varint(status.stamp);
  writer.varint(status.echo);
  writer.put(status.done_step);
  writer.put(status.saved_step);
  writer.put(status.blocked_channels);
  writer.varint(status.wants_reply);
  write_accusations(writer, status.silent);
  write_accusations(writer, status.slow);
  write_accusations(writer, status.witnesses);
  return bytes;
}

Status decode_status(ByteView bytes, Rank size) {
  ByteReader reader(bytes);
  Status status;
  status.stamp = reader.varint();
  status.echo = reader.varint();
  status.done_step = reader.get<Step>();
  status.saved_step = reader.get<Step>();
  status.blocked_channels = reader.get<std::uint8_t>();
  status.wants_reply = reader.varint() != 0;
  status.silent = read_accusations(reader, size);
  status.slow = read_accusations(reader, size);
  status.witnesses = read_accusations(reader, size);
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
  writer.put(verdict.joined);
  writer.varint(verdict.wants_reply);
  writer.put(static_cast<std::uint32_t>(verdict.age / std::chrono::milliseconds(1)));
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
  verdict.joined = reader.get<Epoch>();
  verdict.wants_reply = reader.varint() != 0;
  if (verdict.cause > Verdict::Cause::timed_out) throw FormatError("a verdict has an unknown cause");
  check_rank(verdict.origin, size);
  for (const Rank rank : verdict.missing) check_rank(rank, size);
  verdict.age = std::chrono::milliseconds(reader.get<std::uint32_t>());
  return verdict;
}

}  // namespace spikemux::group
