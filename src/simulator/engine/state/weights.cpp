#include "simulator/engine/state/weights.hpp"
#include "simulator/engine/state/own_wmax.hpp"

#include <algorithm>

#include "base/affordable_threads.hpp"
#include "simulator/dynamics/learning/catching_up.hpp"
#include "simulator/engine/state/branch_items.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/members.hpp"
#include "simulator/replay/list_replay.hpp"
#include "simulator/replay/slices.hpp"
#include "simulator/replay/stored_neuron.hpp"
#include "simulator/replay/stored_sources.hpp"
#include "spikemux/stored_checkpoint.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::sim {
namespace {

/// A worker takes so many targets at once: enough to fill the wiring's vectors when each target has few
/// synapses in a projection.
constexpr std::size_t targets_at_once = 64;
/// More workers would only wait for the one that writes the weights out.
constexpr Worker most_listing_workers = 8;

using ConnectionLists = std::vector<std::vector<Connection>>;
/// For each connection of such lists, whether it is asked for. A list without marks is asked for whole.
using Marks = std::vector<std::vector<bool>>;

/// Finds one type's weights in the targets' stored lists, which hold those of all learning types. For a brief
/// checkpoint, it replays them from there.
class StoredWeights {
 public:
  StoredWeights(const Model& model, StoredCheckpoint checkpoint, SynapseType type)
      : model_(model), type_(type), checkpoint_(std::move(checkpoint)) {
    if (!checkpoint_.past) stages_.push_back({{step(), step(), checkpoint_.items.get(), {}}});
    for (const Past* past = checkpoint_.past.get(); past != nullptr; past = past->next) {
      const bool is_first = stages_.empty();
      stages_.push_back({*past, past->next_spikes()});
      if (is_first) replayed_.emplace(model, type);
      if (past->base == nullptr) continue;
      replayed_->load_traces(*past->base, past->stored & past->needed);
      if (is_first) replayed_->load_modulation(*past->base);
    }
    if (!model.synapse_types[type].transmitter) return;
    present_.emplace(model, type).load_traces(*checkpoint_.items, all_slices);
    present_->load_modulation(*checkpoint_.items);
  }

  /// Says which targets fill() will get.
  void aim_at(const std::function<bool(SourceId)>& is_target) {
    origin_.reset();
    others_.emplace(model_, is_target,
                    [&](SynapseType other) { return other != type_ && learns(model_.synapse_types[other]); });
    if (BranchItems::are_needed(model_, step())) origin_.emplace(model_, is_target, std::vector<Volley>());
  }

  Step step() const { return checkpoint_.step; }

  /// `lists` come with their first weights, and the marked ones get their present ones. Several threads may
  /// call it at once.
  void fill(std::span<const SourceId> targets, ConnectionLists& lists, const Marks& marks) const {
    std::vector<OtherSynapses> others(targets.size());
    others_->draw(targets, Detail::sources, [&](const ConnectionBatch& batch) {
      const unsigned doubles = learned_doubles(model_.synapse_types[batch.type]);
      for (std::size_t i = 0; i < batch.targets.size(); ++i)
        others[batch.targets[i]][batch.type < type_ ? 0 : 1][slice_of(batch.sources[i])] += doubles;
    });
    const double own = initial_own(model_.synapse_types[type_]).value_or(0);
    std::vector<std::vector<Learned>> learned(lists.size());
    for (std::size_t nth = 0; nth < lists.size(); ++nth) {
      for (const Connection& each : lists[nth]) learned[nth].push_back({each.weight, own});
    }
    std::vector<std::vector<std::size_t>> orders;
    if (stages_.back().past.base != nullptr) {
      for (const std::vector<Connection>& list : lists) orders.push_back(stored_order(list));
    }
    std::optional<SpikeHistory> history;
    if (replayed_ || present_) history.emplace(saving_model(), targets);
    std::optional<ListReplay> replay;
    if (replayed_)
      replay.emplace(model_, type_, targets, *history, list_marked(lists, marks, learned),
                     replayed_->modulations());
    for (const Stage& stage : stages_) {
      for (std::uint32_t nth = 0; stage.past.base != nullptr && nth < targets.size(); ++nth) {
        Bytes item;
        stage.past.base->read(targets[nth], item);
        const StoredNeuron stored(model_, targets[nth], item);
        load_weights(stored, stage.past.stored, targets[nth], others[nth], orders[nth], lists[nth],
                     learned[nth]);
        if (ByteReader in(stored.history); replay && !in.empty()) history->load(nth, in);
      }
      if (stage.spikes != nullptr) replay->run_stage(stage.past, *stage.spikes);
    }
    if (present_) catch_up(targets, *history, lists, learned);
    for (std::size_t nth = 0; nth < lists.size(); ++nth) {
      for (std::size_t i = 0; i < lists[nth].size(); ++i) lists[nth][i].weight = learned[nth][i].weight;
    }
  }

 private:
  struct Stage {
    Past past;
    const SpikeTrains* spikes = nullptr;  // null if there is nothing to replay
  };
  /// A target's learned_doubles() of the types before this one and of those after it, by slice.
  using OtherSynapses = std::array<std::array<std::size_t, slice_count>, 2>;

  /// The one with which the checkpoint was saved.
  const Model& saving_model() const {
    return BranchItems::are_needed(model_, step()) ? model_.origin->model : model_;
  }

  std::vector<std::vector<ListedSynapse>> list_marked(const ConnectionLists& lists, const Marks& marks,
                                                      std::span<std::vector<Learned>> learned) const {
    std::vector<std::vector<ListedSynapse>> marked(lists.size());
    for (std::size_t nth = 0; nth < lists.size(); ++nth) {
      if (marks[nth].empty()) marked[nth].reserve(lists[nth].size());
      for (std::size_t i = 0; i < lists[nth].size(); ++i) {
        const Connection& each = lists[nth][i];
        if (is_chosen(marks[nth], i))
          marked[nth].push_back({each.source, each.delay, &learned[nth][i], replayed_->trace(each.source)});
      }
    }
    return marked;
  }

  /// From each source's last spike to the checkpoint. `history` is as any replay has left it.
  void catch_up(std::span<const SourceId> targets, SpikeHistory& history, const ConnectionLists& lists,
                std::span<std::vector<Learned>> learned) const {
    const Model& model = saving_model();
    const SynapseTypeSpec type = model.synapse_types[type_].in_step(step());
    const CatchingUp catching_up(type, model.step_ms, *present_->modulations().find(type_), history);
    Bytes item;
    for (std::uint32_t nth = 0; nth < targets.size(); ++nth) {
      if (lists[nth].empty()) continue;
      checkpoint_.items->read(targets[nth], item);
      ByteReader in(StoredNeuron(model, targets[nth], item).history);
      history.load(nth, in);
      for (std::size_t i = 0; const Connection& each : lists[nth]) {
        Learned& synapse = learned[nth][i++];
        synapse.weight = catching_up.present_weight({present_->trace(each.source), nth, each.delay}, synapse);
      }
    }
  }

  void load_weights(const StoredNeuron& stored, Slices slices, SourceId target, const OtherSynapses& others,
                    std::vector<std::size_t> order, const std::vector<Connection>& list,
                    std::span<Learned> learned) const {
    std::erase_if(order, [&](std::size_t i) { return !is_in(slices, list[i].source); });
    std::size_t before = 0;
    std::size_t after = 0;
    for (Slices rest = slices; rest != 0; rest &= rest - 1) {
      before += others[0][std::countr_zero(rest)];
      after += others[1][std::countr_zero(rest)];
    }
    const unsigned doubles = learned_doubles(model_.synapse_types[type_]);
    std::vector<double> weights(before + doubles * order.size() + after);
    stored.copy_weights(weights);
    if (origin_) origin_->scale(target, weights);
    for (const std::size_t i : order) {
      learned[i].weight = weights[before++];
      if (doubles > 1) learned[i].own = weights[before++];
    }
  }

  const Model& model_;
  SynapseType type_;
  StoredCheckpoint checkpoint_;
  std::vector<Stage> stages_;
  std::optional<StoredSources> replayed_;  // if it is brief: each as of the stage in which its replay begins
  std::optional<StoredSources> present_;   // at the checkpoint, if the type has a modulator
  std::optional<Wiring> others_;
  std::optional<OriginSynapses> origin_;  // if the checkpoint is that of a branch's origin
};

bool has_any(const std::vector<bool>& chosen, NeuronRange range) {
  const auto first = chosen.begin() + range.first;
  return chosen.empty() || std::find(first, first + range.size, true) != first + range.size;
}

/// Those that the wiring must keep in memory.
double kept_synapses(const Projection& projection) {
  if (projection.rule == Rule::from_file) return static_cast<double>(projection.file.rows);
  return projection.rule == Rule::fixed_outdegree
             ? static_cast<double>(projection.count) * source_count(projection)
             : 0;
}

}  // namespace

class WeightReader::Impl {
 public:
  /// Some targets, with their chosen connections.
  struct Portion {
    std::span<const SourceId> targets;
    ConnectionLists lists;
    std::vector<std::vector<double>> own_wmax;  ///< Like those. Empty unless the type's Wmax is individual.
  };
  using Take = std::function<void(Worker, const Portion&)>;

  Impl(const Model& model, Disk& disk, const Path& folder, WeightChoice choice, Options options)
      : model_(model), choice_(std::move(choice)), options_(std::move(options)), is_target_(model.neurons()) {
    for (std::size_t position = 0; position < model.projections.size(); ++position) {
      if (model.projections[position].type == choice_.type) take_or_set_apart(position);
    }
    for (SourceId target = 0; target < model.neurons(); ++target) {
      if (is_target_[target] && is_chosen(choice_.targets, target)) targets_.push_back(target);
    }
    if (!needs_checkpoint(model, choice_.type)) return;
    StoredCheckpoint saved = open_checkpoint(disk, folder);
    options_.check(saved);
    const Model& learning = options_.model_of ? options_.model_of(saved.step) : model;
    stored_.emplace(learning, std::move(saved), choice_.type);
  }

  const Model& model() const { return model_; }
  Step step() const { return stored_ ? stored_->step() : 0; }

  /// Each portion goes to `at_once` on its worker's thread, and then to `in_order` on the caller's.
  void read(Worker most_workers, const Take& at_once, const Take& in_order) {
    const auto workers =
        make_thread_pool(std::min<std::size_t>(most_workers, targets_.size() / targets_at_once + 1));
    own_wmax_.emplace(model_, choice_.type);
    for (const std::span<const SourceId> targets : passes()) {
      is_target_.assign(is_target_.size(), false);
      for (const SourceId target : targets) is_target_[target] = true;
      read_pass(targets, *workers, at_once, in_order);
    }
  }

 private:
  /// The wiring tells connections apart only by their type, so the projections that are left out get another.
  void take_or_set_apart(std::size_t position) {
    const Projection& projection = model_.projections[position];
    if (is_chosen(choice_.projections, position) && has_any(choice_.sources, projection.sources)) {
      std::fill_n(is_target_.begin() + projection.targets.first, projection.targets.size, true);
      return;
    }
    if (!apart_) apart_.emplace(model_).synapse_types.push_back(model_.synapse_types[choice_.type]);
    apart_->projections[position].type = left_out_type();
  }

  SynapseType left_out_type() const { return static_cast<SynapseType>(model_.synapse_types.size()); }

  /// There is at least one.
  std::vector<std::span<const SourceId>> passes() const {
    std::vector<float> kept(model_.neurons());
    for (const Projection& each : model_.projections) {
      const bool is_drawn = stored_ ? learns(model_.synapse_types[each.type]) : each.type == choice_.type;
      if (!is_drawn || kept_synapses(each) == 0) continue;
      const auto share = static_cast<float>(kept_synapses(each) / each.targets.size);
      for (float& sum : std::span(kept).subspan(each.targets.first, each.targets.size)) sum += share;
    }
    std::vector<std::span<const SourceId>> passes;
    auto next = targets_.begin();
    do {
      const auto first = next;
      for (double sum = 0; next != targets_.end() && sum < options_.most_kept; ++next) sum += kept[*next];
      passes.emplace_back(first, next);
    } while (next != targets_.end());
    return passes;
  }

  void read_pass(std::span<const SourceId> rest, Workers& workers, const Take& at_once,
                 const Take& in_order) {
    const auto is_target = [this](SourceId target) -> bool { return is_target_[target]; };
    if (stored_) stored_->aim_at(is_target);
    // A stored weight is found by its place among all of the target's.
    const Wiring wiring(apart_ ? *apart_ : model_, is_target, [&](SynapseType each) {
      return each == choice_.type || ((stored_ || own_wmax_->any()) && each == left_out_type());
    });
    std::vector<Portion> portions(workers.size());
    bool is_first = true;
    do {
      for (Portion& portion : portions) {
        portion.targets = rest.first(std::min(targets_at_once, rest.size()));
        rest = rest.subspan(portion.targets.size());
      }
      workers.run([&](Worker worker) {
        draw_chosen(wiring, portions[worker]);
        at_once(worker, portions[worker]);
      });
      if (std::exchange(is_first, false)) options_.after_opening();
      for (Worker worker = 0; worker < workers.size(); ++worker) in_order(worker, portions[worker]);
    } while (!rest.empty());
  }

  void draw_chosen(const Wiring& wiring, Portion& portion) {
    auto& [targets, lists, own_wmax] = portion;
    own_wmax.clear();
    lists = connections_by_source(wiring, targets);
    if (targets.empty()) return;
    const std::size_t marked = apart_ || !choice_.sources.empty() ? lists.size() : 0;
    Marks marks(lists.size());
    for (std::size_t nth = 0; nth < marked; ++nth) {
      for (Connection& each : lists[nth]) {
        marks[nth].push_back(each.type == choice_.type && is_chosen(choice_.sources, each.source));
        each.type = choice_.type;
      }
    }
    if (stored_) stored_->fill(targets, lists, marks);
    for (std::size_t nth = 0; own_wmax_->any() && nth < lists.size(); ++nth)
      own_wmax.push_back(own_wmax_->of(targets[nth], lists[nth]));
    for (std::size_t nth = 0; nth < marked; ++nth) {
      const auto keep_marked = [&](auto& list) {
        std::size_t kept = 0;
        for (std::size_t i = 0; i < list.size(); ++i) {
          if (marks[nth][i]) list[kept++] = list[i];
        }
        list.resize(kept);
      };
      keep_marked(lists[nth]);
      if (!own_wmax.empty()) keep_marked(own_wmax[nth]);
    }
  }

  const Model& model_;
  WeightChoice choice_;
  Options options_;
  std::optional<Model> apart_;   // if some of the type's projections are left out
  std::vector<bool> is_target_;  // of a chosen projection, and later of the present pass
  std::vector<SourceId> targets_;
  std::optional<StoredWeights> stored_;
  std::optional<OwnWmax> own_wmax_;  // of the present read
};

WeightReader::WeightReader(const Model& model, Disk& disk, const Path& folder, WeightChoice choice,
                           Options options)
    : impl_(std::make_unique<Impl>(model, disk, folder, std::move(choice), std::move(options))) {}

WeightReader::~WeightReader() = default;

Step WeightReader::step() const { return impl_->step(); }

void WeightReader::visit(const WeightVisitor& visit) {
  const auto list = [&](Worker /*worker*/, const Impl::Portion& portion) {
    for (std::size_t nth = 0; nth < portion.targets.size(); ++nth) {
      const SourceId target = portion.targets[nth];
      const bool has_ports = population_of(impl_->model(), target).model->has_ports();
      for (const Connection& each : portion.lists[nth])
        visit(each.source, target, has_ports ? each.port + 1 : 0, each.weight, each.delay);
    }
  };
  impl_->read(
      std::min<Worker>(affordable_threads(), most_listing_workers),
      [](Worker /*worker*/, const Impl::Portion& /*portion*/) {}, list);
}

void WeightReader::scan(Worker workers, const WeightTerm& add,
                        const std::function<void(Worker)>& end_portion) {
  const auto add_all = [&](Worker worker, const Impl::Portion& portion) {
    for (std::size_t nth = 0; nth < portion.targets.size(); ++nth) {
      for (std::size_t i = 0; const Connection& each : portion.lists[nth]) {
        add(worker, each.source, portion.targets[nth], each.weight,
            portion.own_wmax.empty() ? NAN : portion.own_wmax[nth][i++]);
      }
    }
  };
  impl_->read(workers, add_all,
              [&](Worker worker, const Impl::Portion& /*portion*/) { end_portion(worker); });
}

bool needs_checkpoint(const Model& model, SynapseType type) {
  return model.last_step > 0 && learns(model.synapse_types[type]);
}

Step read_weights(const Model& model, Disk& disk, const Path& folder, SynapseType type,
                  const WeightVisitor& visit) {
  WeightReader reader(model, disk, folder, {type}, {});
  reader.visit(visit);
  return reader.step();
}

}  // namespace spikemux::sim
