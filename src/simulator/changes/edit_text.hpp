// An edit as TOML. It has new sections as a model file does, but a [[projection]] has only its gain. For each
// kind that changes, `order` lists all sections: one that stays by its old position, and the next new one as
// -1.
#pragma once

#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

/// An edit's name in messages.
inline constexpr const char* edit_name = "the change";

class SectionOrder {
 public:
  /// Of a model that has so many sections of this kind.
  SectionOrder(const Table& edit, std::string_view kind, std::size_t sections);

  bool changes() const { return changes_; }
  /// The positions of the new sections. It refuses an order in which they do not just replace old ones.
  std::vector<std::size_t> replaced() const;

  /// The `variants` have the positions after the old sections.
  template <class Section>
  std::vector<Section> merge(std::vector<Section> old, std::vector<Section> given,
                             std::vector<Section> variants = {}) const {
    const auto at = [&](std::size_t position) -> Section& {
      return position < old.size() ? old[position] : variants[position - old.size()];
    };
    std::vector<Section> all;
    all.reserve(sources_.size());
    auto next = given.begin();
    for (const auto& source : sources_) all.push_back(std::move(source ? at(*source) : *next++));
    return all;
  }

 private:
  std::string_view kind_;
  std::size_t sections_;
  bool changes_ = false;
  std::vector<std::optional<std::size_t>> sources_;
};

}  // namespace spikemux::sim
