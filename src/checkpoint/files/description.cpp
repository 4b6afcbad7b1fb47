#include "checkpoint/files/description.hpp"

#include <fmt/format.h>

namespace spikemux::checkpoint {
namespace {

/// A reader refuses an odd tag that it does not know, and skips an even one.
enum FieldTag : std::uint8_t {
  run_tag = 1,
  whereabouts_tag = 2,
  origin_tag = 3,
  chain_tag = 5,
  witness_tag = 7,
  fresh_tag = 8,
  brief_tag = 9,
  record_tag = 10
};

void put_field(ByteWriter& output, FieldTag tag, const auto&... values) {
  output.varint(tag);
  output.varint((sizeof values + ...));
  (output.put(values), ...);
}

}  // namespace

Bytes encode_description(ByteView fixed, const StoredRun& run, const Chain& chain,
                         const Whereabouts& whereabouts) {
  Bytes bytes;
  ByteWriter output(bytes);
  output.array(fixed);
  put_field(output, run_tag, run.id);
  if (run.origin) put_field(output, origin_tag, run.origin->step, run.origin->model, run.origin->changes);
  if (!chain.empty()) {
    output.varint(chain_tag);
    output.array(chain.to_bytes());
  }
  if (!chain.fresh.empty()) {
    output.varint(fresh_tag);
    output.array(Chain{chain.fresh}.to_bytes());
  }
  if (run.witness) {
    Bytes field;
    ByteWriter(field).put(run.witness->key);
    ByteWriter(field).array(run.witness->address);
    output.varint(witness_tag);
    output.array(field);
  }
  if (!whereabouts.sites.empty()) {
    output.varint(whereabouts_tag);
    output.array(whereabouts.to_bytes());
  }
  return bytes;
}

void add_field(Bytes& description, const RecordFacts& facts) {
  ByteWriter output(description);
  put_field(output, record_tag, facts);
}

void mark_as_brief(Bytes& description) {
  ByteWriter output(description);
  output.varint(brief_tag);
  output.varint(0);
}

Description decode_description(ByteView bytes, const Path& file) {
  ByteReader input(bytes);
  Description description{input.array<std::byte>()};
  while (!input.empty()) {
    const std::uint64_t tag = input.varint();
    ByteReader field(input.view());
    if (tag == run_tag) {
      description.run.id = field.get<std::uint64_t>();
    } else if (tag == origin_tag) {
      description.run.origin = Origin{{}, field.get<Step>(), field.get<Digest>(), field.get<Digest>()};
    } else if (tag == chain_tag) {
      description.chain.links = Chain::from_bytes(field.rest()).links;
    } else if (tag == fresh_tag) {
      description.chain.fresh = Chain::from_bytes(field.rest()).links;
    } else if (tag == witness_tag) {
      const auto key = field.get<std::uint64_t>();
      description.run.witness = WitnessName{field.text(), key};
    } else if (tag == whereabouts_tag) {
      description.whereabouts = Whereabouts::from_bytes(field.rest());
    } else if (tag == record_tag) {
      description.record = field.get<RecordFacts>();
    } else if (tag % 2 == 1 && tag != brief_tag) {
      throw InputError(fmt::format("{} has a field with the tag {}, which only a later spikemux reads",
                                   file.string(), tag));
    }
  }
  return description;
}

}  // namespace spikemux::checkpoint
