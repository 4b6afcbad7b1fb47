// An edit as TOML. It has new sections as a model file does, but a [[projection]] has only its gain. For each
// kind that changes, `order` lists all sections: one that stays by its old position, a run of those as
// [first, last], and the next new one as -1.
#pragma once

#include <algorithm>

#include "simulator/model/values/fields.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// An edit's name in messages.
inline constexpr const char* edit_name = "the change";

/// Its neurons' values may be packed, which this turns into arrays. Throws InputError.
toml::table parse_edit(ByteView text);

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
    // A first run stays where it is, since a loop may add to thousands of sections in each call.
    const std::size_t kept = runs_.empty() || runs_[0].first != 0 ? 0 : std::min(runs_[0].size, old.size());
    std::vector<Section> rest;
    auto next = given.begin();
    for (const Run& run : runs_) {
      if (run.size == 0) rest.push_back(std::move(*next++));
      for (std::size_t position = std::max(run.first, kept); position < run.first + run.size; ++position)
        rest.push_back(std::move(at(position)));
    }
    old.erase(old.begin() + static_cast<std::ptrdiff_t>(kept), old.end());
    std::ranges::move(rest, std::back_inserter(old));
    return old;
  }

 private:
  /// Of old positions. An empty one stands for the next new section.
  struct Run {
    std::size_t first = 0;
    std::size_t size = 0;
  };

  std::string_view kind_;
  std::size_t sections_;
  bool changes_ = false;
  std::vector<Run> runs_;
};

}  // namespace spikemux::sim
