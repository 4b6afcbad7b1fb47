#include "engine/harness.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "engine/held_workers.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/reference/reference.hpp"
#include "support/local_network.hpp"

namespace spikemux::sim::test {
namespace {

/// Makes the first steps of the interval in two halves, and returns the rest.
Interval hold_some(Engine& engine, const Model& model, Interval interval, Outcome& outcome) {
  const Interval held = {interval.first,
                         static_cast<Step>(interval.last - mix(interval.first) % interval.steps())};
  std::vector<Spike> fired;
  for (const Interval part : {Interval{held.first, held.first}, Interval{held.first + 1, held.last}}) {
    if (part.first > part.last) continue;
    engine.hold(part, fired);
    engine.take_samples(outcome.samples);
    const bool all = mix(part.last) % 4 == 0;
    engine.change([] {}, {all, all, true, all});
  }
  engine.pass(held, fired, {});
  std::ranges::copy_if(fired, std::back_inserter(outcome.record),
                       [&](Spike spike) { return is_recorded(model, spike.source); });
  return {held.last + 1, interval.last};
}

void advance(Engine& engine, const Model& model, bool holds, Step after, Step last, Outcome& outcome) {
  const Step interval_steps = model.interval_steps;
  while (after < last) {
    const Interval interval{after + 1, std::min(last, (after / interval_steps + 1) * interval_steps)};
    const Interval rest = holds ? hold_some(engine, model, interval, outcome) : interval;
    if (rest.first <= rest.last) engine.advance(rest, {}, outcome.record);
    engine.take_samples(outcome.samples);
    after = interval.last;
  }
}

void add_totals(const Engine& engine, Outcome& outcome) {
  outcome.synaptic_events += engine.totals()[total_synaptic_events];
  outcome.delivery_digest += engine.totals()[total_delivery_digest];
}

/// The engine keeps its weights, as if it had replayed them.
void save_and_load_brief(Engine& engine, Step step, Outcome& outcome) {
  Items brief;
  engine.replayer()->save_brief(brief);
  add_totals(engine, outcome);
  engine.replayer()->load_brief(step, brief);
}

void save_by_making_whole(Engine& engine, Step step, Items& whole) {
  Items base, brief;
  engine.save(base);
  engine.replayer()->save_brief(brief);
  engine.replayer()->replay({step, step, &base, [] { return nullptr; }});
  engine.replayer()->make_whole(brief, whole);
}

FormerRows rows_of_former_engine(const Model& model, Communicator& communicator, Worker workers,
                                 EngineOptions options, std::uint64_t seed) {
  if (workers == 0) return {};
  const Placement present = options.placement(model, communicator.size());
  std::vector<Rank> owners = present.shards();
  for (Rank& owner : owners) {
    if ((seed = mix(seed + 1)) % 3 == 0) owner = mix(seed) % communicator.size();
  }
  options.moved = Placement::of_shards(model.neurons(), communicator.size(), present.block_size(), owners);
  if (seed % 2 == 0) options.delivery.own_row_ns = options.delivery.own_row_ns > 0 ? 0 : 1e30;
  const auto pool = make_thread_pool(workers);
  return Engine(model, communicator, *pool, options).leave_rows();
}

void rejoin(Communicator& communicator) {
  try {
    communicator.barrier(Channel::main);
    if (communicator.rank() == 0) communicator.end_epoch();
    communicator.barrier(Channel::main);
  } catch (const EpochEnded&) {
    communicator.join();
  }
}

}  // namespace

std::ostream& operator<<(std::ostream& out, const Layout& layout) {
  return out << fmt::format("{}x{} on {} workers, compression {}, sharing {}", layout.processes,
                            layout.threads, layout.workers, static_cast<int>(layout.compression),
                            static_cast<int>(layout.sharing))
             << fmt::format(
                    ", rings of {} bytes, blocks of {}, split from {}, {} late rows, saves at {}, apart {}, "
                    "{} neurons a block, pieces of {}, own rows cost {}",
                    layout.delivery.ring_bytes, layout.delivery.block_bytes,
                    layout.delivery.synapses_to_split, layout.delivery.late_rows, layout.saves_at,
                    layout.apart, layout.delivery.block_neurons, layout.delivery.piece_deliveries,
                    layout.delivery.own_row_ns);
}

std::ostream& operator<<(std::ostream& out, const Outcome& outcome) {
  return out << fmt::format("{} spikes, {} samples, {} synapses, {} events, digest {:x}",
                            outcome.record.size(), outcome.samples.size(), outcome.synapses,
                            outcome.synaptic_events, outcome.delivery_digest);
}

Trial& Trial::run_to(Step last, const Layout& layout, Step detour) {
  auto saved = std::make_unique<Items>();
  std::mutex mutex;
  outcome.synapses = entries = 0;
  stats.clear();
  spikemux::test::run_ranks(
      spikemux::test::make_machines(layout.processes, layout.apart ? layout.processes : 1),
      [&](Transport& transport) {
        const auto scheduler = make_system_scheduler();
        const auto workers = layout.holds_workers
                                 ? make_held_workers(layout.workers, step_ + transport.rank())
                                 : make_thread_pool(layout.workers);
        Communicator communicator(transport, *scheduler, {});
        const EngineOptions options{layout.threads, layout.compression, layout.sharing, audit_, 0, {},
                                    layout.delivery};
        Engine engine(model_, communicator, *workers, options,
                      rows_of_former_engine(model_, communicator, layout.former_workers, options, last));
        communicator.join();
        if (detour > 0) {
          engine.connect();
          engine.reset();
          Outcome lost;
          advance(engine, model_, layout.holds, 0, detour, lost);
          rejoin(communicator);
        }
        const Digest digest = engine.connect();
        if (saved_) {
          engine.load(step_, *saved_);
        } else {
          engine.reset();
        }
        const Step pause = layout.saves_at > step_ && layout.saves_at < last ? layout.saves_at : step_;
        Outcome own;
        advance(engine, model_, layout.holds, step_, pause, own);
        if (Items unused; pause > step_) engine.save(unused);
        const bool tries_brief = pause > step_ && engine.replayer() != nullptr && !layout.holds;
        if (tries_brief && pause % 2 == 1) save_and_load_brief(engine, pause, own);
        advance(engine, model_, layout.holds, pause, last, own);
        engine.close();
        tries_brief ? save_by_making_whole(engine, last, *saved) : engine.save(*saved);
        add_totals(engine, own);
        communicator.leave();

        const std::lock_guard lock(mutex);
        fingerprint = digest;
        stats.push_back(engine.stats());
        entries += stats.back().exchange.entries;
        outcome.synapses += stats.back().synapses;
        outcome.record.insert(outcome.record.end(), own.record.begin(), own.record.end());
        outcome.samples.insert(outcome.samples.end(), own.samples.begin(), own.samples.end());
        outcome.synaptic_events += own.synaptic_events;
        outcome.delivery_digest += own.delivery_digest;
      });
  std::sort(outcome.record.begin(), outcome.record.end());
  std::sort(outcome.samples.begin(), outcome.samples.end());
  saved_ = std::move(saved);
  step_ = last;
  return *this;
}

Outcome simulate(const Model& model, const Layout& layout, bool audit) {
  return Trial(model, audit).run_to(model.last_step, layout).outcome;
}

Outcome reference_outcome(const Model& model, bool audit) {
  Outcome outcome;
  const ReferenceResult result =
      run_reference(model, audit, [&](Step, std::span<const Spike> spikes, std::span<const Sample> samples) {
        outcome.samples.insert(outcome.samples.end(), samples.begin(), samples.end());
        outcome.record.insert(outcome.record.end(), spikes.begin(), spikes.end());
      });
  outcome.synapses = result.synapses;
  outcome.synaptic_events = result.synaptic_events;
  outcome.delivery_digest = result.delivery_digest;
  return outcome;
}

Model model_from(const std::string& body, double duration_ms, std::uint64_t seed) {
  return parse_model(
      fmt::format("[simulation]\nseed = {}\nstep_ms = 0.1\nduration_ms = {}\n{}", seed, duration_ms, body),
      "test.toml");
}

}  // namespace spikemux::sim::test
