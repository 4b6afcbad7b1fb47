#include "simulation/histories/history.hpp"

#include "simulation/histories/plots.hpp"

namespace spikemux::simulation {
namespace {

constexpr std::uint64_t first_seed_of_rewritings = 3'000'000'000;

class History {
 public:
  History(Timeline& timeline, Site& site) : timeline_(timeline), chance_(timeline.chance()), site_(site) {
    site.on_stage = std::bind_front(&History::on_stage, this);
    site.on_claim = [this](Process& process) {
      if (countdown_ > 0 && chance_.one_in(moves_witness_ ? 3 : 8)) strike(process);
    };
    site.witnesses().mishaps = chance_.pick({0, 5, 20, 100});
  }

  void plot() {
    Boxes boxes(chance_.pick({2, 2, 3, 3, 4, 4, 4, 5, 6}));
    const std::size_t disks = shares_disks_ ? chance_.between(1, 3) : boxes.size();
    for (std::size_t place = 0; place < boxes.size(); ++place)
      boxes[place] = place < disks ? &site_.add_box() : &site_.add_box(boxes[place % disks]->volume);
    begin({&site_.draw_plan(boxes), boxes, {.witness = addresses[0], .script = draw_script()}});
    for (unsigned deeds = chance_.between(2, moves_witness_ ? 15 : 9); deeds > 0; --deeds, ++site_.faults) {
      let_it_run();
      const Job job = chance_.one_in(4) ? chance_.pick(jobs_) : jobs_.back();
      (this->*chance_.pick({&History::resume, &History::resume, &History::resume, &History::replace_one,
                            &History::replace_one, &History::split, &History::split, &History::restart_one,
                            &History::bring_all_back, &History::silence_witness, &History::lose_witness,
                            &History::repeat_a_command}))(job);
    }
    let_it_run();
    bring_all_back({});
    timeline_.sleep(chance_.spread(100ms, 8s));
    site_.finish_on_the_holders_disks(draw_script());
  }

 private:
  void on_stage(Process& process, Stage stage) {
    if (stage == Stage::started) has_started_ = true;
    if (stage >= Stage::disk_write && chance_.one_in(images_.size() < 4 ? 100 : 400))
      images_.push_back(process.volume->clone());
    if (stage == trigger_ && countdown_ > 0 && --countdown_ == 0) strike(process);
  }

  void strike(Process& process) {
    site_.pause(process);
    timeline_.ring(struck_);
  }

  /// For some time, or until a process falls asleep in the middle of a call.
  void let_it_run() {
    trigger_ = chance_.pick({Stage::rename, Stage::rename, Stage::removal, Stage::removal, Stage::folder_sync,
                             Stage::disk_write, Stage::saved, Stage::connect, Stage::started});
    const bool is_rare = trigger_ == Stage::connect || trigger_ == Stage::started;
    countdown_ = chance_.one_in(2) ? 0 : chance_.spread(1, is_rare ? 4 : 200);
    timeline_.wait(struck_, chance_.one_in(6) ? chance_.spread(1ms, 20s) : chance_.spread(700ms, 4s));
    countdown_ = 0;
  }

  void begin(const Job& job) { site_.launch(jobs_.emplace_back(job)); }
  std::uint64_t draw_script() { return has_scripts_ ? chance_.bits() | 1 : 0; }

  /// Empty disks with a witness that the run never had would be a new run.
  Command draw_command(const Boxes& boxes) {
    Command command{.witness = addresses[0], .script = draw_script()};
    if (has_started_ && std::ranges::all_of(boxes, &Box::names_a_witness)) {
      if (moves_witness_ || chance_.one_in(2)) command.witness.clear();
      if (moves_witness_ && !chance_.one_in(4)) command.witness = chance_.pick(addresses);
    }
    command.accepts_missing_disks = chance_.one_in(3);  // which is no word for a loss
    command.accepts_lost_steps = gives_steps_up_ && chance_.one_in(3);
    return command;
  }

  /// With an empty disk, with an image of any disk at any earlier time, or with the old one's mount.
  Box& successor_of(const Box& old) {
    const std::uint64_t kind = chance_.below(5);
    // Only the launchers' locks keep two scripts from writing one log.
    if (!has_scripts_ && (kind == 0 || (shares_disks_ && !chance_.one_in(4))))
      return traced(site_.add_box(old.volume), "the mount of", old);
    if (kind == 1) return traced(site_.add_box(), "an empty disk for", old);
    const bool is_fresh = kind == 2 || images_.empty();
    const auto image = std::make_shared<Volume>(is_fresh ? old.volume->clone()
                                                         : images_[chance_.below(images_.size())].clone());
    image->lose_power(&chance_);
    return traced(site_.add_box(image), is_fresh ? "an image of" : "an old image for", old);
  }

  Box& traced(Box& box, const char* what, const Box& old) {
    timeline_.trace(Detail::events, "USER gives c{} {} c{}", box.computer, what, old.computer);
    return box;
  }

  /// Mostly, its processes live on.
  void abandon(const Boxes& boxes) {
    const std::uint64_t fate = chance_.below(5);
    if (fate == 0) site_.cut_off(boxes);
    for (Box* box : boxes) {
      if (fate == 1) site_.switch_off(*box);
      for (Process* process : box->processes) {
        if (fate == 2 || fate == 3) site_.pause(*process);
      }
    }
  }

  const Plan* plan_for(const Boxes& boxes, const Job& earlier) {
    const bool keeps_secret = boxes.size() == earlier.boxes.size() && chance_.one_in(2);
    return keeps_secret ? earlier.plan : &site_.draw_plan(boxes);
  }

  void resume(const Job& job) {
    const unsigned one_in = chance_.pick({1, 2, 2, 4, 100});
    Boxes boxes;
    Boxes left;
    for (Box* box : job.boxes) {
      Box* next = box;
      if (chance_.one_in(one_in)) {
        const std::uint64_t kind = chance_.below(6);
        next = kind == 0 ? nullptr : kind == 1 ? chance_.pick(site_.all_boxes()) : &successor_of(*box);
      }
      if (next != nullptr && std::ranges::count(boxes, next) == 0) boxes.push_back(next);
    }
    if (boxes.empty() || (boxes.size() < 6 && chance_.one_in(8)))
      boxes.push_back(&successor_of(*job.boxes[0]));
    std::ranges::copy_if(job.boxes, std::back_inserter(left),
                         [&](Box* box) { return std::ranges::count(boxes, box) == 0; });
    abandon(left);
    for (Box* box : boxes) {
      if (chance_.one_in(4)) site_.switch_off(*box);
    }
    begin({plan_for(boxes, job), boxes, draw_command(boxes)});
  }

  void repeat_a_command(const Job& /*latest*/) {
    const Job job = chance_.pick(jobs_);
    begin(job);
  }

  /// The others go on running.
  void replace_one(const Job& old) {
    Job& job = jobs_.emplace_back(old);
    const auto machine = static_cast<Machine>(chance_.below(job.boxes.size()));
    job.boxes[machine] = &successor_of(*old.boxes[machine]);
    if (!std::ranges::all_of(job.boxes, &Box::names_a_witness)) job.command.witness = addresses[0];
    abandon({old.boxes[machine]});
    site_.launch(job, machine);
  }

  void restart_one(const Job& job) {
    const auto machine = static_cast<Machine>(chance_.below(job.boxes.size()));
    if (chance_.one_in(2)) return site_.start_ranks(job, machine);
    site_.switch_off(*job.boxes[machine]);
    site_.launch(job, machine);
  }

  /// Both sides of a cut go on: by evicting the other, by a shorter list, or with successors.
  void split(const Job& job) {
    if (job.boxes.size() == 1) return;
    const std::size_t border =
        chance_.one_in(2) ? job.boxes.size() / 2 : chance_.between(1, job.boxes.size() - 1);
    std::array<Job, 2> halves;
    for (const bool is_first : {true, false}) {
      Job& half = halves[is_first ? 0 : 1];
      const bool fills_up = chance_.one_in(2);
      for (std::size_t place = 0; place < job.boxes.size(); ++place) {
        if ((place < border) == is_first) {
          half.boxes.push_back(job.boxes[place]);
        } else if (fills_up) {
          half.boxes.push_back(&successor_of(*job.boxes[place]));
        }
      }
      half.plan = plan_for(half.boxes, job);
      half.command = draw_command(half.boxes);
      half.command.may_recompute = fills_up || chance_.one_in(2);
    }
    site_.cut_off(halves[0].boxes);
    if (chance_.one_in(2)) std::swap(halves[0], halves[1]);
    go_on(halves[0]);
    chance_.one_in(2) ? let_it_run() : timeline_.sleep(chance_.spread(10us, 100ms));
    go_on(halves[1]);
  }

  /// After an eviction, the launchers stay, and with them their memories.
  void go_on(const Job& job) {
    if (job.command.may_recompute) return begin(job);
    for (Machine machine = 0; machine < job.boxes.size(); ++machine) {
      job.boxes[machine]->launchers.clear();
      site_.start_ranks(job, machine);
    }
    jobs_.push_back(job);
  }

  void bring_all_back(const Job& /*job*/) {
    site_.wake_all();
    site_.heal_all();
  }

  void silence_witness(const Job& job) {
    const Duration time = chance_.spread(100ms, 30s);
    timeline_.trace(Detail::events, "FAULT the witness is away for {:.3f} s", to_seconds(time));
    site_.witnesses().away_until = timeline_.now() + time;
    if (chance_.one_in(2)) resume(job);
  }

  /// A start is refused. The user then does as that says: ends all processes, and asks for a new witness.
  void lose_witness(const Job& /*job*/) {
    if (!has_started_ || moves_witness_ || gives_steps_up_ || !chance_.one_in(3)) return;
    site_.end_everything();
    timeline_.trace(Detail::events, "FAULT the witness loses its record");
    site_.witnesses().lose_records(chance_.one_in(2));
    bool lacks_disks = false;
    for (const bool has_word : {false, true}) {
      const Boxes boxes = site_.holders();
      begin({&site_.draw_plan(boxes),
             boxes,
             {.witness = addresses[0],
              .accepts_missing_disks = lacks_disks,
              .accepts_new_witness = has_word,
              .script = draw_script()}});
      Job& job = jobs_.back();
      site_.await("a verdict", [&] { return job.leader().started_in != 0 || job.has_ended(); });
      const std::string& failure = job.leader().failure;
      if (has_word ? job.leader().started_in == 0 : failure.find("--new-witness") == std::string::npos)
        timeline_.fail("resume: the way on from a lost witness does not work: " + failure);
      lacks_disks = failure.find("--accept-missing-disks") != std::string::npos;
      job.command.accepts_new_witness = false;
    }
  }

  Timeline& timeline_;
  Chance& chance_;
  Site& site_;
  bool has_scripts_ = chance_.one_in(3);
  bool shares_disks_ = !has_scripts_ && chance_.one_in(3);
  bool moves_witness_ = chance_.one_in(4);
  bool gives_steps_up_ = chance_.one_in(8);
  bool has_started_ = false;
  std::deque<Job> jobs_;
  std::vector<Volume> images_;
  Stage trigger_ = Stage::send;
  std::uint64_t countdown_ = 0;
  Bell struck_;
};

}  // namespace

Outcome play_history(std::uint64_t seed, StackPool& stacks, Detail detail) {
  Timeline timeline(seed, stacks, detail);
  Site site(timeline);
  constexpr std::array plots{
      break_off_moves,  part_two_scripts,           wake_on_the_same_disks, lack_disks_without_a_witness,
      lose_a_move_back, finish_an_interrupted_save, remove_a_former_layout, lack_disks_without_a_witness};
  constexpr std::array rewritings{wake_in_a_rewriting, remove_the_source_of_a_rewriting};
  if (seed >= first_seed_of_rewritings) return site.play([&] { rewritings[seed % 2](timeline, site); });
  if (seed % 8 >= 4) return site.play([&] { plots[seed % 4 + seed % 16 / 8 * 4](timeline, site); });
  History history(timeline, site);
  return site.play([&] { history.plot(); });
}

}  // namespace spikemux::simulation
