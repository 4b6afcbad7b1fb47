#include "simulator/wiring/wiring.hpp"

#include "simulator/wiring/by_source/by_target.hpp"
#include "simulator/wiring/kept_edges.hpp"
#include "simulator/wiring/pair_filter.hpp"
#include "simulator/wiring/rule_drawer.hpp"
#include "simulator/wiring/weight_setter.hpp"

namespace spikemux::sim {
namespace {

TargetSlice slice_of(std::span<const SourceId> targets, NeuronRange range) {
  const auto first = std::lower_bound(targets.begin(), targets.end(), range.first);
  const auto end = std::lower_bound(first, targets.end(), range.first + range.size);
  return {{first, end}, static_cast<std::uint32_t>(first - targets.begin())};
}

}  // namespace

class Wiring::Impl {
 public:
  Impl(const Model& model, const std::function<bool(SourceId)>& wanted,
       const std::function<bool(SynapseType)>& has_type, bool with_drawn)
      : model_(model) {
    for (const Projection& projection : model.projections) {
      if ((has_type && !has_type(projection.type)) || (projection.by_source && !with_drawn) ||
          is_absent(projection)) {
        entries_.emplace_back();  // without targets
        continue;
      }
      const bool from_file = projection.rule == Rule::from_file;
      entries_.push_back({projection.targets,
                          from_file ? std::make_unique<KeptEdges>(model, projection, wanted) : nullptr,
                          nullptr, nullptr});
      if (projection.by_source) entries_.back().drawn = std::make_unique<DrawnProjection>(model, projection);
      if (projection.rule != Rule::fixed_outdegree) continue;
      if (const Search* search = search_of(projection)) {
        entries_.back().choices = std::make_unique<SourceChoices>(model, projection, *search, wanted);
      } else {
        entries_.back().outdegree = std::make_unique<OutdegreeTable>(model, projection, wanted);
      }
    }
  }

  void draw(std::span<const SourceId> targets, std::optional<std::span<const SourceId>> sources,
            Detail detail, BatchWriter& out) const {
    std::unique_ptr<TileDrawer> tile_drawer;
    RuleDrawer drawer(model_, out);
    for (std::uint32_t index = 0; index < entries_.size(); ++index) {
      const Entry& entry = entries_[index];
      if (entry.targets.first > targets.back() || entry.targets.first + entry.targets.size <= targets.front())
        continue;
      const TargetSlice slice = slice_of(targets, entry.targets);
      if (slice.neurons.empty()) continue;
      const Projection& projection = model_.projections[index];
      if (projection.removed || (detail == Detail::all && !projection.gain.set.empty())) {
        draw_and_amend(index, targets, slice, detail, out);
      } else if (entry.edges) {
        entry.edges->write(slice, out);
      } else if (entry.drawn) {
        if (!tile_drawer) tile_drawer = std::make_unique<TileDrawer>();
        write_by_target(model_, *entry.drawn, slice, sources, detail, *tile_drawer, out);
      } else {
        drawer.draw(index, entry.outdegree.get(), entry.choices.get(), slice);
      }
    }
  }

 private:
  /// For a projection with set weights or removed pairs.
  void draw_and_amend(std::uint32_t index, std::span<const SourceId> targets, const TargetSlice& slice,
                      Detail detail, BatchWriter& out) const {
    const Projection& projection = model_.projections[index];
    const bool sets = detail == Detail::all && !projection.gain.set.empty();
    WeightSetter setter(model_, projection, targets);
    const std::function take = [&](const ConnectionBatch& drawn) {
      const ConnectionBatch batch = sets ? setter.apply(drawn) : drawn;
      projection.removed ? write_all_but(*projection.removed, batch, targets, out) : out.pass_on(batch);
    };
    const auto own = std::make_unique<BatchWriter>(detail, take);
    if (const Entry& entry = entries_[index]; entry.edges) {
      entry.edges->write(slice, *own);
    } else {
      std::make_unique<RuleDrawer>(model_, *own)
          ->draw(index, entry.outdegree.get(), entry.choices.get(), slice);
    }
    own->flush();
  }

  /// Small, since every call looks at every projection's.
  struct Entry {
    NeuronRange targets;
    std::unique_ptr<const KeptEdges> edges;
    std::unique_ptr<const OutdegreeTable> outdegree;
    std::unique_ptr<SourceChoices> choices;
    std::unique_ptr<const DrawnProjection> drawn = {};
  };

  const Model& model_;
  std::vector<Entry> entries_;
};

Wiring::Wiring(const Model& model, const std::function<bool(SourceId)>& wanted,
               const std::function<bool(SynapseType)>& has_type, bool with_drawn)
    : impl_(std::make_unique<Impl>(model, wanted, has_type, with_drawn)) {}

Wiring::~Wiring() = default;

void Wiring::draw(std::span<const SourceId> targets, Detail detail,
                  const std::function<void(const ConnectionBatch&)>& take,
                  std::optional<std::span<const SourceId>> sources) const {
  if (targets.empty()) return;
  BatchWriter out(detail, take);
  impl_->draw(targets, sources, detail, out);
  out.flush();
}

}  // namespace spikemux::sim
