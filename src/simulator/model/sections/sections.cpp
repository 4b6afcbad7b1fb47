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

std::string describe_overruled_stream(const Table& section, const std::set<Stream>& passed) {
  const auto field = section.find("stream");
  if (!field || !section.find("draws") || section.quirks().has(Quirk::ignored_streams)) return {};
  const auto stream = static_cast<Stream>(field->whole_number(0, UINT32_MAX));
  const bool is_spent = passed.contains(stream) && !is_from_option(field->node());
  if (is_spent || section.get("draws").table().get("stream").whole_number(0, UINT32_MAX) == stream) return {};
  return fmt::format(
      "stream {0} would have no effect, since this {1} has draws; for other random numbers, set draws.stream "
      "to {0} instead, or else remove this key",
      stream, section.key());
}

Stream StreamNumbers::read(const Table& section) {
  const auto field = section.find("stream");
  const std::size_t position = next_position_++;
  const auto stream = static_cast<Stream>(field      ? field->whole_number(0, UINT32_MAX)
                                          : by_name_ ? 0
                                                     : position);
  if (const std::string cause = describe_overruled_stream(section, passed_);
      !cause.empty() && stream > sections_)
    field.value_or(section).refuse(cause);
  if (by_name_ || section.find("draws")) return stream;
  const auto [entry, is_free] = origins_.emplace(stream, section.origin());
  if (is_free) return stream;
  field.value_or(section).refuse(fmt::format("the {} at {} has stream {} too{}; give one of them another",
                                             section.key(), entry->second, stream,
                                             field ? "" : ", which is this one's position"));
}

}  // namespace spikemux::sim
