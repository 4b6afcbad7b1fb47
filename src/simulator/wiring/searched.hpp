// Finds a target's sources under a rule with a mask or a kernel.
#pragma once

#include <atomic>
#include <mutex>

#include "simulator/model/projection_space.hpp"

namespace spikemux::sim {

/// Under fixed_outdegree, a source's chances depend on all its candidates. So a target cannot find its own
/// connections, and the choices of all sources that can reach a wanted target are drawn once and kept.
class SourceChoices {
 public:
  /// Keeps all but `wanted` by reference.
  SourceChoices(const Model& model, const Projection& projection, const Search& search,
                const std::function<bool(SourceId)>& wanted);

  /// The threads that call it first share the drawing.
  void draw();
  /// After draw(). They ascend.
  void list_sources(SourceId target, std::vector<SourceId>& sources) const;

 private:
  /// The choices of some consecutive sources.
  struct Part {
    std::mutex mutex;
    std::vector<std::size_t> starts;  ///< For each wanted target, and one more. Empty until it is drawn.
    std::vector<SourceId> sources;
  };

  void draw_part(std::size_t nth);

  const Model& model_;
  const Projection& projection_;
  const Search& search_;
  std::vector<std::uint32_t> wanted_before_target_;
  std::vector<std::uint32_t> wanted_before_slot_;
  std::vector<Part> parts_;
  std::atomic<std::size_t> next_part_ = 0;
  std::atomic<bool> is_drawn_ = false;
};

/// Scratch space for one thread.
class SearchedSources {
 public:
  /// Only fixed_outdegree needs `choices`.
  SearchedSources(const Model& model, const Projection& projection, const Search& search,
                  SourceChoices* choices);

  /// Valid until the next call.
  std::span<const SourceId> of(SourceId target);

 private:
  const Model& model_;
  const Projection& projection_;
  const SourceChoices* choices_;
  std::unique_ptr<PartnerFinder> finder_;
  std::vector<SourceId> sources_;
};

}  // namespace spikemux::sim
