#include "checkpoint/witness/witness_record.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::uint32_t record_format = 1;

}  // namespace

Bytes WitnessRecord::to_bytes() const {
  Bytes body;
  ByteWriter output(body);
  output.put(record_format);
  output.put(key);
  output.put(claim);
  output.put(epoch);
  output.array(members);
  output.array(place);
  output.varint(has_ended ? 1 : 0);
  output.put(saved.epoch);
  output.put(saved.step);
  output.put(saved.history);
  output.array(moved_to ? moved_to->address : std::string());
  if (moved_to) output.put(moved_to->key);
  output.put(checksum(body));
  return body;
}

std::optional<WitnessRecord> WitnessRecord::from_bytes(ByteView bytes, std::uint64_t key) try {
  if (bytes.size() < sizeof(Digest)) return {};
  const ByteView body = bytes.first(bytes.size() - sizeof(Digest));
  if (ByteReader(bytes.last(sizeof(Digest))).get<Digest>() != checksum(body)) return {};
  ByteReader input(body);
  if (input.get<std::uint32_t>() > record_format)
    throw InputError("the run's witness has a record that only a later spikemux reads");
  WitnessRecord record{.key = input.get<std::uint64_t>(),
                       .claim = input.get<std::uint64_t>(),
                       .epoch = input.get<Epoch>(),
                       .members = input.array<Digest>(),
                       .place = input.text(),
                       .has_ended = input.varint() != 0,
                       .saved = {input.get<Epoch>(), input.get<Step>(), input.get<Digest>()}};
  if (std::string address = input.text(); !address.empty())
    record.moved_to = {std::move(address), input.get<std::uint64_t>()};
  return record.key == key ? std::optional(record) : std::nullopt;
} catch (const FormatError&) {
  return {};
}

}  // namespace spikemux::checkpoint
