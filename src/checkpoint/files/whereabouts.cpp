#include "checkpoint/files/whereabouts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace spikemux::checkpoint {

std::string Whereabouts::name_holders(std::span<const Rank> of_parts) const {
  std::set<Holders> pairs;
  for (const Rank part : of_parts) {
    if (part < parts.size()) pairs.insert(parts[part]);
  }
  std::string text;
  for (const auto [first, second] : pairs)
    text += fmt::format("{}{} or {}", text.empty() ? "" : ", and ", sites[first], sites[second]);
  return text;
}

Bytes Whereabouts::to_bytes() const {
  Bytes bytes;
  ByteWriter output(bytes);
  output.varint(sites.size());
  for (const std::string& name : sites) output.array(name);
  output.array(parts);
  return bytes;
}

Whereabouts Whereabouts::from_bytes(ByteView bytes) {
  ByteReader input(bytes);
  Whereabouts where;
  for (std::size_t left = input.count(); left > 0; --left) where.sites.push_back(input.text());
  where.parts = input.array<Holders>();
  for (const Holders& holders : where.parts) {
    if (std::ranges::max(holders) >= where.sites.size())
      throw FormatError("it puts a part on an unknown disk");
  }
  return where;
}

}  // namespace spikemux::checkpoint
