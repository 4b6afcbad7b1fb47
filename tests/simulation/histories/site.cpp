#include "simulation/histories/site.hpp"

#include <fmt/ranges.h>

#include "checkpoint/witness/witness_record.hpp"

namespace spikemux::simulation {
namespace {

/// Small, and long enough to outlast most histories.
Model draw_small_model(Chance& chance) {
  Model model = Model::draw(chance);
  model.neurons = 11;
  model.last_step = model.interval_steps * chance.between(20, 60);
  model.burst_spikes = 3;
  model.padding_bytes = 0;
  model.has_slices = model.is_replayable && chance.one_in(2);
  return model;
}

}  // namespace

bool Box::names_a_witness() const {
  Volume durable = volume->clone();
  durable.lose_power(nullptr);
  return std::ranges::any_of(durable.files_in(checkpoint::record_in(run_folder)), [](const Path& file) {
    return checkpoint::Mark::parse(file.filename().native()).has_value();
  });
}

bool Job::has_ended() const {
  return std::ranges::all_of(
      boxes, [](const Box* box) { return std::ranges::none_of(box->processes, &Process::is_alive); });
}

Site::Site(Timeline& timeline)
    : timeline_(timeline),
      chance_(timeline.chance()),
      model_(draw_small_model(chance_)),
      around_{timeline,
              network_,
              checker_,
              model_,
              chance_.spread(20us, 10ms),
              [this](Process& process, Stage stage) {
                lineage_.on_stage(process, stage);
                on_stage(process, stage);
              },
              std::bind_front(&Site::on_exit, this),
              std::bind_front(&Site::on_swap, this)} {}

Outcome Site::play(const std::function<void()>& plot) {
  Actor user;
  timeline_.start(user, [&] {
    plot();
    timeline_.finish();
  });
  timeline_.run();
  return {timeline_.violation(), timeline_.history(), faults, 0, timeline_.now(), refusals_};
}

Box& Site::add_box(std::shared_ptr<Volume> volume) {
  return boxes_.emplace_back(Box{static_cast<Computer>(boxes_.size()), std::move(volume)});
}

Boxes Site::all_boxes() {
  Boxes all;
  for (Box& box : boxes_) all.push_back(&box);
  return all;
}

Plan& Site::draw_plan(const Boxes& boxes) {
  // A successor may have the name of the machine that it replaces.
  const bool has_names_by_place = chance_.one_in(2);
  std::vector<std::string> names(boxes.size());
  for (std::size_t place = 0; place < boxes.size(); ++place)
    names[place] =
        has_names_by_place ? fmt::format("m{}", place) : fmt::format("c{}", boxes[place]->computer);
  const auto ranks = static_cast<Rank>(boxes.size() + (chance_.one_in(4) ? chance_.between(1, 2) : 0));
  using Replayable = CheckpointPolicy::Replayable;
  const CheckpointPolicy saves{.when = CheckpointPolicy::When::periodic,
                               .period = chance_.between(1, 3) * model_.interval_steps,
                               .replayable = chance_.pick({Replayable::copied, Replayable::replayed}),
                               .slices_at_once = model_.has_slices ? chance_.pick({13, 32}) : 0};
  return plans_.emplace_back(Plan{Machines::in_blocks(std::move(names), ranks),
                                  chance_.pick({Routing::direct, Routing::routed}),
                                  {.placement = Placement::round_robin(model_.neurons, ranks)},
                                  saves,
                                  chance_.spread(100ms, 600ms)});
}

void Site::launch(const Job& job, Machine machine) {
  Launchers known(job.boxes.size());
  known[machine] = launcher_number(timeline_.now());
  launch(job, machine, known);
}

// Launchers that start together know each other.
void Site::launch(const Job& job) {
  for (Machine machine = 0; machine < job.boxes.size(); ++machine)
    launch(job, machine, Launchers(job.boxes.size(), launcher_number(timeline_.now())));
}

void Site::launch(const Job& job, Machine machine, const Launchers& known) {
  job.boxes[machine]->launchers = known;
  job.boxes[machine]->memory = std::make_shared<SimulatedMemory>();
  start_ranks(job, machine);
}

void Site::start_ranks(const Job& job, Machine machine) {
  Box& box = *job.boxes[machine];
  kill(box);
  box.processes.clear();
  box.launchers.resize(job.boxes.size());
  const Command& command = job.command;
  timeline_.trace(
      Detail::events, "USER starts c{} as machine {} of {}, with secret {}: {}{}{}{}", box.computer, machine,
      job.boxes.size(),
      std::ranges::find_if(plans_, [&](const Plan& plan) { return &plan == job.plan; }) - plans_.begin(),
      command.witness, command.accepts_lost_steps ? " lost steps" : "",
      command.accepts_missing_disks ? " missing disks" : "", command.may_recompute ? "" : " evicts");
  for (const Rank rank : job.plan->machines.ranks_on(machine)) {
    box.processes.push_back(
        &processes_.emplace_back(around_, *job.plan, model_.last_step, rank, box.computer, box.volume,
                                 Briefing{box.launchers, command, has_memories_ ? box.memory : nullptr}));
  }
}

void Site::kill(Box& box) {
  for (Process* process : box.processes) process->kill(false);
}

void Site::switch_off(Box& box) {
  timeline_.trace(Detail::events, "FAULT c{} loses power", box.computer);
  for (Process* process : box.processes) process->kill(true);
  box.memory = std::make_shared<SimulatedMemory>();
  const bool is_shared = std::ranges::count(boxes_, box.volume, &Box::volume) > 1;
  is_shared ? box.volume->lose_client(box.computer, chance_) : box.volume->lose_power(&chance_);
}

void Site::pause(Process& process) {
  if (!process.is_alive()) return;
  timeline_.trace(Detail::events, "FAULT {} sleeps", process.name);
  ++process.pauses;
  sleepers_.push_back(&process);
}

void Site::wake(Process& process) {
  timeline_.after(chance_.spread(1us, 300ms), [this, &process] {
    if (process.is_alive()) timeline_.trace(Detail::events, "{} wakes", process.name);
    timeline_.unpause(process);
  });
}

void Site::wake_all() {
  for (Process* process : std::exchange(sleepers_, {})) wake(*process);
}

void Site::wake_one_job() {
  if (!sleepers_.empty()) wake(chance_.pick(sleepers_)->machines());
}

void Site::wake(const Machines& machines) {
  std::erase_if(sleepers_, [&](Process* process) {
    if (process->is_of(machines)) wake(*process);
    return process->is_of(machines);
  });
}

void Site::cut_off(const Boxes& side) {
  std::vector<Route> routes;
  for (const Box* one : side) {
    timeline_.trace(Detail::events, "FAULT c{} is on a side of its own", one->computer);
    for (const Box& other : boxes_) {
      if (std::ranges::count(side, &other) == 0)
        routes.insert(routes.end(), {{one->computer, other.computer}, {other.computer, one->computer}});
    }
  }
  network_.cut(routes);
  cuts_.insert(cuts_.end(), routes.begin(), routes.end());
}

void Site::heal_all() {
  timeline_.trace(Detail::events, "all cuts heal");
  network_.heal(std::exchange(cuts_, {}));
}

void Site::await(const std::string& what, const std::function<bool()>& holds) {
  for (const Duration end = timeline_.now() + 3min; !holds(); timeline_.sleep(50ms)) {
    if (timeline_.now() > end) timeline_.fail("stop: the user waits in vain for " + what);
  }
}

Boxes Site::holders() {
  std::map<Rank, Box*> by_rank;
  for (const Process& process : processes_) {
    if (&process.machines() == holding_machines_ && process.was_in(holding_epoch_))
      by_rank[process.rank] = &boxes_[process.computer];
  }
  Boxes found;
  for (const auto& [rank, box] : by_rank) {
    if (std::ranges::count(found, box) == 0) found.push_back(box);
  }
  return found;
}

void Site::end_everything() {
  for (Box& box : boxes_) chance_.one_in(2) ? kill(box) : switch_off(box);
  heal_all();
  const Duration calm_at = std::max({witnesses().settled_at(), witnesses().away_until, timeline_.now()});
  timeline_.sleep(calm_at - timeline_.now() + 3s);
}

void Site::finish_on_the_holders_disks(std::uint64_t script) {
  end_everything();
  witnesses().mishaps = 0;
  Job job{.boxes = holders(), .command = {.accepts_lost_steps = is_loss_pending_, .script = script}};
  if (job.boxes.empty()) job.boxes = {&add_box()};
  if (std::ranges::none_of(job.boxes, &Box::names_a_witness)) job.command.witness = addresses[0];
  job.plan = &draw_plan(job.boxes);
  launch(job);
  await("the last job's end", [&] { return job.has_ended(); });
  if (job.leader().exit_status != 0)
    timeline_.fail("resume: the disks that hold the run cannot finish it: " + job.leader().failure);
}

void Site::on_exit(const Process& process) {
  if (process.exit_status == 1) timeline_.fail("resume: exit status 1: " + process.failure);
  const auto says = [&](const char* text) { return process.failure.find(text) != std::string::npos; };
  if (process.rank == 0 && (says("--accept-") || says("has gone on without") || says("still going on")))
    ++refusals_;
}

void Site::on_swap(Process& process, const WitnessName& name, ByteView content) {
  const auto record = checkpoint::WitnessRecord::from_bytes(content, name.key).value();
  const bool is_claim = std::exchange(claims_[{name.address, name.key}], record.epoch) != record.epoch;
  if (is_claim) {
    timeline_.trace(Detail::events, "{} claims {} for epoch {:x} {}", process.name, name.address,
                    record.epoch, record.moved_to.value_or(WitnessName()).address);
    on_claim(process);
  }
  const bool has_word = std::ranges::any_of(processes_, [&](const Process& member) {
    return member.was_in(record.epoch) && member.command().accepts_lost_steps;
  });
  if (is_claim && has_word) {
    is_loss_pending_ = true;
    lineage_.forgive_before(record.epoch);
  }
  if (record.saved.epoch != record.epoch || record.epoch <= holding_epoch_) return;
  holding_epoch_ = record.epoch;
  holding_machines_ = &process.machines();
  is_loss_pending_ = has_word;  // until its marks are written
}

}  // namespace spikemux::simulation
