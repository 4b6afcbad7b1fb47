#include <fmt/format.h>

#include <utility>

#include "base/affordable_threads.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/output/csv_text.hpp"
#include "simulator/output/destination.hpp"
#include "simulator/output/id_ranges.hpp"
#include "simulator/output/weights/moments.hpp"
#include "simulator/output/weights/summaries.hpp"

namespace spikemux::sim {
namespace {

/// The user's groups, which may overlap, and then the rest of each population.
class Groups {
 public:
  Groups(const Model& model, std::span<const std::string> typed) {
    std::vector<std::vector<bool>> lists;
    for (const std::string& text : typed) {
      const std::size_t sign = text.rfind('=');
      if (sign == 0 || sign == std::string::npos)
        throw InputError("--group takes a name and ids such as cued=1-200, not " + in_quotes(text));
      const std::string name = text.substr(0, sign);
      if (std::ranges::count(names_, name) + std::ranges::count(model.populations, name, &Population::name) >
          0)
        throw InputError(
            fmt::format("--group: a population or another group already has the name {}", in_quotes(name)));
      names_.push_back(name);
      lists.push_back(
          listed_neurons(model, model.populations, std::string_view(text).substr(sign + 1), "--group"));
    }
    for (const Population& population : model.populations) {
      for (SourceId neuron = population.neurons.first; population.neurons.contains(neuron); ++neuron) {
        for (std::uint32_t group = 0; group < lists.size(); ++group) {
          if (lists[group][neuron]) memberships_.push_back(group);
        }
        if (memberships_.size() == firsts_.back())
          memberships_.push_back(static_cast<std::uint32_t>(names_.size()));
        firsts_.push_back(memberships_.size());
      }
      names_.push_back(population.name);
    }
  }

  const std::vector<std::string>& names() const { return names_; }
  std::span<const std::uint32_t> of(SourceId neuron) const {
    return std::span(memberships_).subspan(firsts_[neuron], firsts_[neuron + 1] - firsts_[neuron]);
  }

 private:
  std::vector<std::string> names_;
  std::vector<std::size_t> firsts_ = {0};  // by neuron, and one more
  std::vector<std::uint32_t> memberships_;
};

using Pair = std::pair<std::uint32_t, std::uint32_t>;  // the sources' group, and the targets'

/// One worker's. It sums up each target by itself, and the table takes the targets in their order. So the
/// order of all terms depends on the choice alone.
class alignas(64) Tally {
 public:
  explicit Tally(const Groups& groups) : groups_(groups) {}

  void add(SourceId source, SourceId target, double weight) {
    if (target != target_) end_target();
    target_ = target;
    if (by_group_.empty()) by_group_.resize(groups_.names().size());  // in the worker's own memory
    for (const std::uint32_t group : groups_.of(source)) {
      if (by_group_[group].count() == 0) used_.push_back(group);
      by_group_[group].add(weight);
    }
  }

  void move_into(std::map<Pair, Moments>& table) {
    end_target();
    for (const auto& [pair, moments] : ended_) table[pair].add(moments);
    ended_.clear();
  }

 private:
  void end_target() {
    for (const std::uint32_t from : used_) {
      for (const std::uint32_t onto : groups_.of(target_))
        ended_.emplace_back(Pair(from, onto), by_group_[from]);
      by_group_[from] = {};
    }
    used_.clear();
  }

  const Groups& groups_;
  SourceId target_ = 0;
  std::vector<Moments> by_group_;  // of that target's sources
  std::vector<std::uint32_t> used_;
  std::vector<std::pair<Pair, Moments>> ended_;
};

}  // namespace

void export_weight_means(const Model& model, std::span<const std::string> groups, const WeightScan& scan,
                         const std::filesystem::path& output) {
  const Groups all(model, groups);
  OutputStream out(output);
  std::vector<Tally> tallies(affordable_threads(), Tally(all));
  std::map<Pair, Moments> table;
  scan(
      static_cast<Worker>(tallies.size()),
      [&](Worker worker, SourceId source, SourceId target, double weight, double /*own_wmax*/) {
        tallies[worker].add(source, target, weight);
      },
      [&](Worker worker) { tallies[worker].move_into(table); });
  out.write("source,target,count,mean,std,min,max\n");
  for (const auto& [pair, each] : table) {
    out.write(fmt::format("{},{},{},{},{},{},{}\n", csv_text(all.names()[pair.first]),
                          csv_text(all.names()[pair.second]), each.count(), each.mean(), each.deviation(),
                          each.least(), each.most()));
  }
  out.finish();
}

}  // namespace spikemux::sim
