#include "simulator/changes/edit_text.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "spikemux/errors.hpp"

namespace spikemux::sim {

SectionOrder::SectionOrder(const Table& edit, std::string_view kind, std::size_t sections)
    : kind_(kind), sections_(sections) {
  const std::optional<Field> order = edit.get("order").table().find(kind);
  changes_ = order.has_value();
  std::vector<bool> is_taken(sections);
  for (const Field& entry : order ? order->elements() : std::vector<Field>()) {
    auto& source = sources_.emplace_back();
    if (entry.number() == -1) continue;
    source = entry.whole_number(0, sections);
    if (*source == sections || is_taken[*source]) entry.must_be("-1, or the position of a further section");
    is_taken[*source] = true;
  }
  while (!order && sources_.size() < sections) sources_.emplace_back(sources_.size());
  if (std::ranges::count(sources_, std::optional<std::size_t>()) != std::ssize(edit.tables(kind)))
    edit.refuse(fmt::format("the order must have a -1 for each new {}", kind));
}

std::vector<std::size_t> SectionOrder::replaced() const {
  std::vector<std::size_t> positions;
  bool keeps_places = sources_.size() == sections_;
  for (std::size_t at = 0; at < sources_.size(); ++at) {
    if (!sources_[at]) positions.push_back(at);
    keeps_places = keeps_places && sources_[at].value_or(at) == at;
  }
  if (!keeps_places) throw InputError(fmt::format("a change cannot add, remove or move a {}", kind_));
  return positions;
}

}  // namespace spikemux::sim
