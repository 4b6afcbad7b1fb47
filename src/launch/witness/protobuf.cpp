#include "launch/witness/protobuf.hpp"

namespace spikemux::launch {
namespace {

enum WireType : unsigned { varint = 0, eight_bytes = 1, with_length = 2, four_bytes = 5 };

struct Field {
  std::uint64_t number = 0;
  ByteView bytes = {};
};

std::vector<Field> fields_in(ByteView message, unsigned wanted) {
  std::vector<Field> fields;
  for (ByteReader input(message); !input.empty();) {
    const std::uint64_t tag = input.varint();
    Field field;
    if (const unsigned type = tag & 7; type == varint) {
      field.number = input.varint();
    } else if (type == with_length) {
      field.bytes = input.view();
    } else if (type == eight_bytes || type == four_bytes) {
      input.raw(type == eight_bytes ? 8 : 4);
    } else {
      throw FormatError("a field has an unknown type");
    }
    if (tag >> 3 == wanted) fields.push_back(field);
  }
  return fields;
}

}  // namespace

Protobuf& Protobuf::with(unsigned field, std::uint64_t number) {
  ByteWriter output(bytes_);
  output.varint(field << 3 | varint);
  output.varint(number);
  return *this;
}

Protobuf& Protobuf::with(unsigned field, const Protobuf& message) {
  ByteWriter output(bytes_);
  output.varint(field << 3 | with_length);
  output.array(message.bytes_);
  return *this;
}

std::vector<Protobuf> Protobuf::all(unsigned field) const {
  std::vector<Protobuf> messages;
  for (const Field& each : fields_in(bytes_, field)) messages.emplace_back(each.bytes);
  return messages;
}

Protobuf Protobuf::operator[](unsigned field) const {
  const std::vector<Field> fields = fields_in(bytes_, field);
  return fields.empty() ? Protobuf() : Protobuf(fields.back().bytes);
}

std::uint64_t Protobuf::number(unsigned field) const {
  const std::vector<Field> fields = fields_in(bytes_, field);
  return fields.empty() ? 0 : fields.back().number;
}

}  // namespace spikemux::launch
