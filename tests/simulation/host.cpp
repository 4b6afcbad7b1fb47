#include "simulation/host.hpp"

namespace spikemux::simulation {
namespace {

constexpr std::uint32_t vote_move = 1U << 30;
constexpr std::uint32_t vote_under_way = 1U << 29;

bool is_in(Slices slices, SourceId id) { return (slices >> mix(id) % slice_count & 1) != 0; }

}  // namespace

struct Host::Visitor {
  struct Item {
    std::uint32_t target;
    Spike spike;
  };

  template <class Out>
  void read(SynapseType /*type*/, std::span<const RowSpike> rows, Out& out) {
    for (const RowSpike& row : rows) {
      for (Slot slot = row.first; slot < row.first + row.count; ++slot) {
        out.send(0, Item{host.target_of_slot_.at(slot), {row.step, row.source}});
      }
    }
  }

  void apply(const Item& item) {
    host.totals_[0] += 1;
    host.totals_[1] += host.model_.deliver(host.neurons_[item.target], host.ids_[item.target], item.spike);
  }

  template <class Out>
  bool catch_up(Out& /*out*/) {
    return fills_the_wait && host.witness_.on_idle();
  }

  template <class Out>
  bool work_ahead(Out& out) {
    return catch_up(out);
  }

  Host& host;
  bool fills_the_wait = false;
};

Host::Host(const Model& model, Communicator& communicator, const ExchangeOptions& options,
           HostWitness& witness)
    : model_(model),
      witness_(witness),
      communicator_(communicator),
      options_(options),
      first_placement_(options.placement) {
  build();
}

Placement Host::placement_after(std::uint64_t moves) const {
  const Rank processes = communicator_.size();
  const auto anywhere = [&](SourceId id) {
    const std::uint64_t drawn = mix(mix(moves) + id);
    const bool stays = model_.has_shards && mix(drawn) % 8 != 0;
    return stays ? first_placement_.rank_of(id) : drawn % processes;
  };
  // In each move, some ranks give and the others take. In every fourth, all keep their neurons.
  const auto one_way = [&](SourceId id) {
    Rank rank = first_placement_.rank_of(id);
    for (std::uint64_t move = 1; move <= moves; ++move) {
      const auto gives = [&](Rank each) {
        return move % 4 != 0 && mix(mix(model_.seed + move) + each) % 2 == 0;
      };
      const auto other = static_cast<Rank>(mix(mix(move) + id) % processes);
      if (gives(rank) && !gives(other)) rank = other;
    }
    return rank;
  };
  if (moves == 0) return first_placement_;
  return model_.has_live_moves ? Placement::custom(model_.neurons, processes, one_way)
                               : Placement::custom(model_.neurons, processes, anywhere);
}

/// On an unchanged placement some build anew too, as if for other workers.
bool Host::must_rebuild() const {
  return is_moving() && (!model_.has_live_moves || mix(moves_ + communicator_.rank()) % 2 == 0 ||
                         placement_after(moves_).digest() != options_.placement.digest());
}

void Host::follow_live_move(Step step, const Ballot& tally) {
  if (leaving_) {
    leaving_->add(fired_);
    if (!is_moving() && (tally.any & vote_under_way) == 0) ++moves_;
  } else if (!is_moving() && ((tally.any & vote_move) != 0 || mix(model_.seed + step) % 6 == 0)) {
    const bool has_memory = mix(mix(model_.seed - step) + communicator_.rank()) % 50 != 0;
    leaving_ = LiveMove::begin(communicator_, *this, step, options_.placement, placement_after(moves_ + 1),
                               has_memory);
    if (!leaving_) ++moves_;
    witness_.on_replay();
  }
}

void Host::build() {
  options_.placement = placement_after(moves_);
  exchange_.emplace(communicator_, worker_, options_);
  neurons_.assign(options_.placement.count_on(communicator_.rank()), {});
  ids_.clear();
  for (std::uint32_t i = 0; i < neurons_.size(); ++i) {
    ids_.push_back(options_.placement.source_at(communicator_.rank(), i));
  }
  wire();
}

void Host::wire() {
  const Thread threads = exchange_->options().threads;
  for (std::uint32_t i = 0; i < ids_.size(); ++i)
    exchange_->count(i % threads, 0, model_.sources_of(ids_[i]));
  exchange_->assign_slots();
  target_of_slot_.resize(exchange_->slot_count(0));
  std::vector<Slot> slots(model_.in_degree);
  for (std::uint32_t i = 0; i < ids_.size(); ++i) {
    exchange_->place(i % threads, 0, model_.sources_of(ids_[i]), slots);
    for (const Slot slot : slots) target_of_slot_.at(slot) = i;
  }
  exchange_->finish();
}

Digest Host::connect() {
  witness_.on_connect();
  moves_ = all_reduce(communicator_, Channel::main, {moves_}, Reduction::max)[0];
  if (leaving_) leaving_->set_aside(*this, step_);
  if (model_.has_live_moves)
    arriving_ = LiveMove::confirm(communicator_, std::move(leaving_), placement_after(moves_));
  if (must_rebuild()) build();
  moves_built_ = moves_;
  exchange_->connect();
  return model_.seed;
}

void Host::reset() {
  for (std::uint32_t i = 0; i < ids_.size(); ++i) neurons_[i] = model_.initial(ids_[i]);
  totals_ = {0, 0};
  is_changed_ = false;
  arrive_at(0);
}

void Host::load(Step step, ItemReader& items) {
  for (std::uint32_t i = 0; i < ids_.size(); ++i) neurons_[i] = read_neuron(items, ids_[i]);
  totals_ = {0, 0};
  is_changed_ = false;
  arrive_at(step);
}

void Host::save(ItemWriter& items) {
  is_changed_ = false;
  for (std::uint32_t i = 0; i < ids_.size(); ++i) items.add(ids_[i], item_of(ids_[i], neurons_[i]));
}

void Host::save_slices(Slices slices, ItemWriter& items) {
  for (std::uint32_t i = 0; i < ids_.size(); ++i) {
    items.add(ids_[i], item_of(ids_[i], {neurons_[i].state, neurons_[i].input,
                                         is_in(slices, ids_[i]) ? neurons_[i].learned : 0}));
  }
}

void Host::replay(const Past& past) {
  const auto has_stayed = [&](SourceId id) { return past.has_stayed && past.has_stayed(id); };
  for (std::uint32_t i = 0; i < ids_.size(); ++i) {
    ItemReader* const items = has_stayed(ids_[i]) ? past.present : past.base;
    if (is_in(past.stored, ids_[i]))
      neurons_[i].learned = items != nullptr ? read_neuron(*items, ids_[i]).learned : 0;
  }
  std::vector<Step> steps;
  for (witness_.on_replay(); const SpikeTrains* spikes = past.next_spikes(); witness_.on_replay()) {
    // Some stages do and some do not, alike on all processes.
    if (past.look_ahead && std::popcount(past.step) % 2 == 0) past.look_ahead();
    for (std::uint32_t i = 0; i < ids_.size(); ++i) {
      const auto is_ahead = [&](const Shortcut& each) {
        return each.step >= spikes->steps().last && is_in(each.slices, ids_[i]) && each.has(ids_[i]);
      };
      if (const auto next = std::ranges::find_if(past.shortcuts, is_ahead); next != past.shortcuts.end()) {
        if (next->step == spikes->steps().last)
          neurons_[i].learned = read_neuron(*next->items, ids_[i]).learned;
        continue;
      }
      if (!is_in(past.needed, ids_[i]) || has_stayed(ids_[i])) continue;
      for (const SourceId source : model_.sources_of(ids_[i])) {
        spikes->read(source, steps);
        for (const Step step : steps) Model::learn(neurons_[i], {step, source});
      }
    }
  }
}

void Host::load_brief(Step step, ItemReader& items) {
  for (std::uint32_t i = 0; i < ids_.size(); ++i) neurons_[i] = complete_neuron(items, i);
  totals_ = {0, 0};
  is_changed_ = false;
  arrive_at(step);
}

void Host::make_whole(ItemReader& brief, ItemWriter& whole) {
  for (std::uint32_t i = 0; i < ids_.size(); ++i)
    whole.add(ids_[i], item_of(ids_[i], complete_neuron(brief, i)));
}

Bytes Host::item_of(SourceId id, const Neuron& neuron) const {
  const ByteView state = bytes_of(neuron);
  Bytes item(state.size() + (id == 0 ? model_.padding_bytes : 0), state[0]);
  std::copy(state.begin(), state.end(), item.begin());
  return item;
}

Neuron Host::read_neuron(ItemReader& items, SourceId id) const {
  Bytes item;
  items.read(id, item);
  const auto neuron = ByteReader(item).get<Neuron>();
  if (item != item_of(id, neuron)) throw Error("an item came back changed");
  return neuron;
}

Neuron Host::complete_neuron(ItemReader& brief, std::uint32_t index) const {
  Neuron neuron = read_neuron(brief, ids_[index]);
  neuron.learned = neurons_[index].learned;
  return neuron;
}

Ballot Host::advance(Interval interval, Ballot ballot, std::vector<Spike>& record) {
  witness_.on_compute(interval);
  for (Step step = interval.first; step <= interval.last; ++step) is_changed_ |= model_.is_changed_in(step);
  fired_.clear();
  for (std::uint32_t i = 0; i < ids_.size(); ++i) {
    for (Step step = interval.first; step <= interval.last; ++step) {
      fired_.insert(fired_.end(), model_.update(neurons_[i], ids_[i], step), {step, ids_[i]});
    }
  }
  record.insert(record.end(), fired_.begin(), fired_.end());
  if (witness_.wants_move()) ballot.any |= vote_move;
  if (leaving_ && !leaving_->has_arrived()) ballot.any |= vote_under_way;
  arriving_.reset();
  const Ballot tally = exchange(interval, fired_, ballot);
  if (!model_.has_live_moves && (tally.any & vote_move) != 0) ++moves_;
  arrive_at(interval.last);
  if (model_.has_live_moves) follow_live_move(interval.last, tally);
  return tally;
}

// Each process takes another way in each interval, and all ways must work together.
Ballot Host::exchange(Interval interval, std::span<const Spike> fired, Ballot ballot) {
  Visitor visitor{*this};
  const auto deliver = [&] { exchange_->deliver(0, visitor); };
  const auto idle = [this] { return witness_.on_idle(); };
  const std::uint64_t way = mix(mix(model_.seed + interval.first) + communicator_.rank()) % 4;
  if (way < 2) {
    const Ballot tally =
        exchange_->exchange(interval, fired, ballot, idle, way == 0 ? std::function(deliver) : nullptr);
    deliver();
    return tally;
  }
  if (way == 2) {
    exchange_->begin_exchange(interval, fired, ballot);
    while (idle() && !exchange_->progress()) continue;
  } else {
    exchange_->contribute(0, interval, fired, ballot);
  }
  visitor.fills_the_wait = true;
  deliver();
  return exchange_->end_exchange();
}

void Host::close() {
  witness_.on_close();
  if (leaving_) leaving_->end_sending();
  exchange_->close();
}

void Host::show_state(Step step) {
  for (std::uint32_t i = 0; i < ids_.size(); ++i) witness_.on_state(step, ids_[i], neurons_[i].digest());
}

void Host::arrive_at(Step step) {
  step_ = step;
  show_state(step);
  witness_.on_received(step);
}

}  // namespace spikemux::simulation
