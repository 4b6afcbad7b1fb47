#include "simulator/wiring/searched.hpp"

#include <fmt/format.h>

#include <numeric>

#include "simulator/model/members.hpp"
#include "simulator/wiring/kernels.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

std::unique_ptr<PartnerFinder> finder_of(const Model& model, const Projection& projection,
                                         const Search& search) {
  RandomKey key = wiring_key(model, projection, Purpose::connection_source);
  if (search.sources_seek) key.first_neuron = projection.sources.first;  // So twins may stand anywhere.
  return make_partner_finder(projection, search, key);
}

/// The finder must have looked around the seeker.
std::span<const SourceId> all_partners(const Model& model, const Projection& projection,
                                       PartnerFinder& finder, SourceId seeker) {
  const std::span<const SourceId> partners = finder.find();
  if (partners.size() >= projection.count) return partners;
  const bool sends = projection.rule == Rule::fixed_outdegree;
  throw InputError(
      fmt::format("{}: neuron {} cannot have {} connections, since the mask and p leave it {} {}; widen "
                  "those, or lower the {}",
                  projection.origin, id_of(model, seeker), projection.count, partners.size(),
                  sends ? "targets" : "sources", sends ? "outdegree" : "indegree"));
}

/// Each has a table of all wanted targets, which should stay small beside its connections.
std::size_t parts_for(const Projection& projection) {
  const std::uint64_t indegree = projection.count * source_count(projection) / target_count(projection);
  return std::clamp<std::uint64_t>(indegree / 8, 1, 64);
}

}  // namespace

SourceChoices::SourceChoices(const Model& model, const Projection& projection, const Search& search,
                             const std::function<bool(SourceId)>& wanted)
    : model_(model),
      projection_(projection),
      search_(search),
      wanted_before_target_(projection.targets.size + 1),
      wanted_before_slot_(search.pool_size + 1),
      parts_(parts_for(projection)) {
  const SourceId first = projection.targets.first;
  for (std::uint32_t i = 0; i < projection.targets.size; ++i)
    wanted_before_target_[i + 1] = wanted_before_target_[i] + (wanted(first + i) ? 1 : 0);
  for (std::uint32_t slot = 0; slot < search.pool_size; ++slot)
    wanted_before_slot_[slot + 1] =
        wanted_before_slot_[slot] + (wanted(search.index().neurons[slot]) ? 1 : 0);
}

void SourceChoices::draw() {
  if (is_drawn_) return;
  for (std::size_t nth = 0; (nth = next_part_++) < parts_.size();) draw_part(nth);
  // This waits for the others' parts, and fails as they did.
  for (std::size_t nth = 0; nth < parts_.size(); ++nth) draw_part(nth);
  is_drawn_ = true;
}

void SourceChoices::draw_part(std::size_t nth) {
  Part& part = parts_[nth];
  const std::scoped_lock lock(part.mutex);
  if (!part.starts.empty()) return;
  const auto finder = finder_of(model_, projection_, search_);
  const auto has_wanted = [&](const Surroundings::Stretch& stretch) {
    return wanted_before_slot_[stretch.first.slot] < wanted_before_slot_[stretch.first.slot + stretch.count];
  };
  std::vector<std::pair<std::uint32_t, SourceId>> kept;
  std::vector<std::size_t> starts(wanted_before_target_.back() + 1);
  const std::uint64_t sources = source_count(projection_);
  for (std::uint64_t i = nth * sources / parts_.size(); i < (nth + 1) * sources / parts_.size(); ++i) {
    const SourceId source = nth_source(projection_, static_cast<std::uint32_t>(i));
    const auto stretches = finder->look_around(source).on_line();
    if (!stretches.empty() && std::ranges::none_of(stretches, has_wanted)) continue;
    for (const SourceId target : all_partners(model_, projection_, *finder, source)) {
      const std::uint32_t* before = &wanted_before_target_[target - projection_.targets.first];
      if (before[0] == before[1]) continue;
      kept.emplace_back(*before, source);
      ++starts[*before];
    }
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  part.sources.resize(kept.size());
  for (std::size_t i = kept.size(); i-- > 0;) part.sources[--starts[kept[i].first]] = kept[i].second;
  part.starts = std::move(starts);
}

void SourceChoices::list_sources(SourceId target, std::vector<SourceId>& sources) const {
  sources.clear();
  const std::uint32_t* before = &wanted_before_target_[target - projection_.targets.first];
  for (const Part& part : parts_) {
    const SourceId* all = part.sources.data();
    sources.insert(sources.end(), all + part.starts[before[0]], all + part.starts[before[1]]);
  }
}

SearchedSources::SearchedSources(const Model& model, const Projection& projection, const Search& search,
                                 SourceChoices* choices)
    : model_(model), projection_(projection), choices_(choices) {
  if (choices != nullptr) {
    choices->draw();
  } else {
    finder_ = finder_of(model, projection, search);
  }
}

std::span<const SourceId> SearchedSources::of(SourceId target) {
  if (choices_ != nullptr) {
    choices_->list_sources(target, sources_);
    return sources_;
  }
  finder_->look_around(target);
  return all_partners(model_, projection_, *finder_, target);
}

}  // namespace spikemux::sim
