#include "simulator/model/sections/sections.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {

bool NameIndex::add(std::string_view name) {
  if (!positions_.emplace(name, names_.size()).second) return false;
  names_.push_back(name);
  return true;
}

void NameIndex::declare(const Field& name) {
  if (name.text().empty()) name.refuse(fmt::format("a {}'s name must not be empty", kind_));
  if (std::ranges::any_of(name.text(), [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    name.must_be("free of control characters");
  }
  if (!add(name.text())) name.refuse(fmt::format("there is already a {} {}", kind_, in_quotes(name.text())));
}

std::size_t NameIndex::position_of(const Field& name) const {
  const auto entry = positions_.find(name.text());
  if (entry == positions_.end()) name.refuse(describe_unknown(kind_, name.text(), names_).append(remedy_));
  return entry->second;
}

Stream StreamNumbers::read(const Table& section) {
  const auto field = section.find("stream");
  const auto stream = static_cast<Stream>(field ? field->whole_number(0, UINT32_MAX) : origins_.size());
  const bool is_spent = passed_.contains(stream) && field && !is_from_option(field->node());
  if (stream > sections_ && !is_spent && section.find("draws") &&
      !section.quirks().has(Quirk::ignored_streams) &&
      section.get("draws").table().get("stream").whole_number(0, UINT32_MAX) != stream) {
    field.value_or(section).refuse(
        fmt::format("stream {0} would have no effect, since this {1} has draws; for other random numbers, "
                    "set draws.stream to {0} instead, or else remove this key",
                    stream, section.key()));
  }
  const auto [entry, is_free] = origins_.emplace(stream, section.origin());
  if (is_free) return stream;
  field.value_or(section).refuse(fmt::format("the {} at {} has stream {} too{}; give one of them another",
                                             section.key(), entry->second, stream,
                                             field ? "" : ", which is this one's position"));
}

}  // namespace spikemux::sim
