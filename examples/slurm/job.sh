#!/bin/bash
# Runs a model, or a branch from the run in the folder ORIGIN, across as many time limits as it takes:
#
#   sbatch [--nodes=N ...] job.sh MODEL DIR [options of spikemux run]
#   sbatch [--nodes=N ...] job.sh ORIGIN DIR [options of spikemux branch]
#
# Five minutes before the limit Slurm warns the ranks, which save and stop. The script then puts its own job
# back into the queue, and the same command goes on from there. DIR must be on a shared file system.
# A job of one node cannot prove that, so first give `mkdir -p DIR && touch DIR/is-shared`.
#
# After a fault the run goes on in the same job, without a node that is down or silent, or that has failed twice.
# Submit with SPIKEMUX_SPARE_NODES=N to keep N of the job's nodes idle until they are needed.
#
# The ranks use MPI through PMIx, or the job fails: it never falls back to a slower network unseen. Submit with
# SLURM_MPI_TYPE set to another plugin of `srun --mpi=list` if your MPI needs one. For TCP set it to `none`, and
# name the fast network with --interface.
#
# Where a core has two hardware threads, Slurm counts each as a CPU. --threads-per-core=1 makes it count whole cores.
#
#SBATCH --job-name=spikemux
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=48
#SBATCH --threads-per-core=1
#SBATCH --time=12:00:00
#SBATCH --signal=USR1@300
#SBATCH --requeue
#SBATCH --no-kill
#SBATCH --open-mode=append

start=$1 folder=$2
shift 2
plugin=${SLURM_MPI_TYPE:-pmix}
if [[ $plugin != none ]]; then set -- --transport mpi "$@"; fi

# A silent node costs the timeout. The last of a repeated option counts, so yours wins.
cores=${SLURM_CPUS_PER_TASK:-1} most_threads=1024
set -- --timeout 30 --threads "$((cores < most_threads ? cores : most_threads))" "$@"
warning_s=300 # as in --signal above
# Enough to outlast the five minutes for which a file server may keep a lost node's locks.
most_fruitless_attempts=10
attempts_of_a_pair=2
# A rank that waits says so every second.
heard_within_s=4

# Takes seconds and a command, and prints its first line. No signal ends a call to a hung disk, so nothing waits for it.
answer_within() (read -r -t "$1" < <(exec 2>/dev/null; "${@:2}") && echo "$REPLY")

# Takes `start` and `folder`, and prints what this node can tell. An origin may be gone when its branch is requeued.
# shellcheck disable=SC2317  # answer_within calls it.
command_for() {
  if [[ -d $1 || (! -e $1 && -e $2/model/origin.toml) ]]; then echo branch; elif [[ -e $1 ]]; then echo run; fi
}

# The mount may be lost or hung on this node alone.
find_command() {
  answer_within 10 command_for "$start" "$folder" ||
    answer_within 60 srun --mpi=none --export=ALL --overlap --kill-on-bad-exit=0 --output=all \
      bash -c "$(declare -f command_for); command_for \"\$@\"" bash "$start" "$folder" | grep -o 'branch$' ||
    echo run
}

# Takes one of the next two functions and its arguments.
on_each_node() {
  srun --job-name=marker --mpi=none --export=ALL --overlap --kill-on-bad-exit=0 --output=all \
    bash -c "$(declare -f "$1"); \"\$@\"" bash "$@"
}

# Takes the folder, and prints the name of the note that it has left there, or that of the mark.
# shellcheck disable=SC2317  # on_each_node has srun call it.
leave_note() {
  local note=.seen-by-$SLURMD_NODENAME-$SLURM_JOB_ID
  if [[ -e $1/is-shared ]]; then echo is-shared; else mkdir -p -- "$1" && : >"$1/$note" && echo "$note"; fi
}

# Takes the folder and all notes. One that is missing lies below a mount point, or else this folder does.
# shellcheck disable=SC2317  # Likewise.
mark_if_shared() {
  (cd -- "$1" && ls -- "${@:2}" >/dev/null && : >>is-shared && rm -f .seen-by-* && echo)
}

# No rank enters a folder that lacks the mark. A node that hangs or cannot write has no say.
mark_folder() {
  local note notes=() end=$((SECONDS + 30))
  answer_within 10 ls -- "$folder/is-shared" && return
  while ((SECONDS < end)) && read -r -t $((end - SECONDS)) note; do
    note=${note##* } # without the label that srun may give it
    if [[ $note == is-shared ]]; then return; elif [[ $note == .seen-by-* ]]; then notes+=("$note"); fi
  done < <(exec 2>/dev/null; on_each_node leave_note "$folder")
  ((${#notes[@]} > 1)) && answer_within 60 on_each_node mark_if_shared "$folder" "${notes[@]}"
} >/dev/null

# shellcheck disable=SC2317  # answer_within calls it.
lacks_mark() { [[ ! -e $folder/is-shared ]] && echo; }

# Ranks would refuse the folder too, but their step would never end while one of them hangs.
ask_for_mark() {
  echo "job.sh: the nodes could not prove that they share $folder, so it may lie below a mount point; if the folder is right, give this" \
    "where you can see it, and submit the job again: $(printf 'mkdir -p %q && touch %q' "$folder" "$folder/is-shared")" >&2
  exit 2
}

status_of() {
  [[ -z $has_disk_hung ]] && answer_within 10 spikemux status "$folder" --json | grep -Po "\"$1\":\"?\K\w+"
}

saved_step() { status_of last_saved_step || echo "${1:-0}"; }

# A step is this job's only if its own ranks have simulated up to it: another job may be using the folder.
note_progress() {
  if [[ $first_step ]] && (($(saved_step) > first_step)); then has_saved=yes fruitless=0; fi
}

# Takes a format whose first field is the job's number. That of an array's last element names the whole array, and
# SLURM_ARRAY_* may be the submitter's.
ask_queue() (
  unset "${!SQUEUE_@}" # the user's default filters
  squeue --noheader --all --array --states=all --jobs="$SLURM_JOB_ID" "$1" | grep "^$SLURM_JOB_ID "
)

# A requeued job keeps its number, and a script on a node that was frozen or cut off can outlive the requeue.
# Before the first requeue, SLURM_RESTART_COUNT may be the submitter's, so only a higher count proves anything.
has_successor() {
  local restarts
  read -r _ restarts < <(ask_queue --Format=JobID,RestartCnt)
  [[ $restarts =~ ^[0-9]+$ ]] && ((restarts > ${SLURM_RESTART_COUNT:-0}))
}

# Prints nothing if squeue does not answer, or if the job is no longer this script's.
own_row_of_queue() (
  pauses=(1 2 4 8)
  # Slurm usually keeps a silent node in the job for five minutes, and the job would end with this script.
  if [[ -z $terminated ]]; then for _ in {1..20}; do pauses+=(15); done; fi
  for pause in "${pauses[@]}" 0; do
    if row=$(ask_queue --format='%A %i %T %r'); then
      if has_successor; then echo "job.sh: job $SLURM_JOB_ID has been requeued already" >&2; else echo "$row"; fi
      exit
    fi
    sleep "$pause"
  done
  echo "job.sh: not going on, since squeue does not tell whether job $SLURM_JOB_ID was cancelled" >&2
)

# Takes the job's state. The warning makes it SIGNALING until every node has answered, and after
# `scancel --signal=TERM` it still counts as running.
is_live() { [[ $1 =~ ^(RUNNING|SIGNALING|RESIZING|SUSPENDED|STOPPED)$ && -z $terminated ]]; }

requeue_if_worthwhile() {
  # A job that saved nothing new, as on a full disk, would only fail again, and one that ran away would stop again.
  [[ $has_saved && -z $is_requeued$has_run_away ]] || return
  local job state reason
  read -r _ job state reason < <(own_row_of_queue)
  # Slurm would requeue a cancelled job too.
  if [[ $reason == TimeLimit ]] || is_live "$state"; then
    scontrol requeue "$job" && is_requeued=yes
  fi
}

# shellcheck disable=SC2317  # The trap calls it.
on_sigterm() {
  terminated=yes
  # The signal may have been for this script alone.
  kill -USR1 "$step" 2>/dev/null
  # The time limit sends it too, and if a rank hangs, the step outlasts this script.
  note_progress
  requeue_if_worthwhile
}

# shellcheck disable=SC2317  # The trap calls it.
on_sigusr1() {
  stop_wanted=yes
  kill -USR1 "$step" 2>/dev/null
}

# Fills `nodes` and `tasks_on`. Slurm writes the tasks as in 2(x3),1.
list_nodes() {
  mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
  local entry times i=0
  for entry in ${SLURM_TASKS_PER_NODE//,/ }; do
    [[ $entry =~ ([0-9]+)(\(x([0-9]+)\))? ]]
    for ((times = ${BASH_REMATCH[3]:-1}; times > 0; times--)); do tasks_on[${nodes[i++]}]=${BASH_REMATCH[1]}; done
  done
}

leave_out() {
  [[ ${left_out[$1]} ]] || echo "job.sh: leaving out $1, which $2" >&2
  left_out[$1]=yes
}

# Takes a field of squeue's --format.
own_field() (
  unset "${!SQUEUE_@}"
  SLURM_TIME_FORMAT=%s squeue --noheader --all --array --jobs="$SLURM_JOB_ID" --format="%A $1" |
    grep -Po "^$SLURM_JOB_ID \K.+"
)

# Ranks that are lost cannot heed the warning, and new ones get none. Slurm sends it up to a minute early.
is_past_warning() {
  local end
  end=$(own_field %e)
  [[ $end =~ ^[0-9]+$ ]] && ((end - $(date +%s) < warning_s + 60))
}

leave_out_lost_nodes() {
  local node list
  list=$(own_field %N) && list=$(scontrol show hostnames "$list") || return
  for node in "${nodes[@]}"; do
    grep -qxF "$node" <<<"$list" || leave_out "$node" "Slurm has taken from the job"
  done
}

# Runs on another node. Under --no-kill, Slurm only takes a dead node from the job, even the one with this script.
# One answer decides, so a watcher that has outlived its job does no harm to the requeued one. It asks Slurm only while
# the script is silent: twice a minute for ten minutes, and then ever more rarely.
# shellcheck disable=SC2317  # post_watchers has srun call it.
requeue_once_script_is_lost() {
  trap '' USR1 # the warning
  local job state list host asked
  for ((asked = 0; asked < 32; asked++)); do
    sleep $((asked < 20 ? 15 : 30 << (asked - 20)))
    while read -r -t 15; do asked=0; done
    read -r job state list host < <(own_field '%i %T %N %B')
    if is_live "$state" && [[ $host ]] && list=$(scontrol show hostnames "$list"); then
      grep -qxF "$host" <<<"$list" || scontrol requeue "$job"
    fi
  done
}

give_signs_of_life() { while kill -0 $$ && echo; do sleep 5; done 2>/dev/null; }

# The first and the last of the other nodes watch, since neighbours may fail together. Each has a step of its own,
# which takes nothing from the ranks and ends with the job.
post_watchers() {
  local node others=()
  for node in "${nodes[@]}"; do
    [[ ${left_out[$node]} || $node == "${SLURMD_NODENAME:-${nodes[0]}}" ]] || others+=("$node")
  done
  ((${#others[@]} > 0)) || return
  for node in "${others[0]}" "${others[-1]}"; do
    [[ -z ${is_watcher[$node]} ]] || continue
    is_watcher[$node]=yes
    give_signs_of_life | srun --job-name=watcher --mpi=none --export=ALL --overlap --mem=0 --gres=none --chdir=/ \
      --nodelist="$node" --nodes=1 --ntasks=1 --ntasks-per-node=1 --cpus-per-task=1 --input=all \
      bash -c "$(declare -f own_field is_live requeue_once_script_is_lost); requeue_once_script_is_lost" &>/dev/null &
  done
}

note_failure_of() {
  if [[ ${failed_in[$1]:-$attempts} != "$attempts" ]]; then leave_out "$1" "has failed twice"; fi
  failed_in[$1]=$attempts
}

# Takes a node and its fault. If there is a `doubt`, a fault of all may explain it, so the next attempt must repeat it.
blame() {
  if [[ -z $doubt ]] || ((fruitless > 0 && ${suspected_in[$1]:--2} == attempts - 1)); then
    leave_out "$@"
  elif [[ ${suspected_in[$1]} != "$attempts" ]]; then
    echo "job.sh: keeping $1 for now, since $doubt" >&2
    suspected_in[$1]=$attempts
  fi
}

# Takes what a rank waits for, such as "2 5-7", and fills `ranks`.
expand_ranks() {
  ranks=()
  local range rank
  for range in ${1/any/0-$((${#node_of_rank[@]} - 1))}; do
    for ((rank = ${range%-*}; rank <= ${range#*-}; rank++)); do ranks+=("$rank"); done
  done
}

# Finds the ranks that others waited for, and that this script did not hear from either. Fails if there are none.
blame_silent_ranks() {
  local list rank silent=() is_alone=yes
  local -A lists=()
  for list in "${awaited_by[@]}"; do lists[" $list"]=yes; done
  for list in "${!lists[@]}"; do
    expand_ranks "$list"
    for rank in "${ranks[@]}"; do [[ -v awaited_by[rank] ]] || silent[rank]=yes; done
  done
  # Slurm's network may have failed too. This script then hears only its own node in time.
  for rank in "${!node_of_rank[@]}"; do
    [[ ${silent[rank]} || ${node_of_rank[rank]} == "${nodes[0]}" ]] || is_alone=''
    if [[ ${silent[rank]} && ${heard_late[rank]} ]]; then doubt="Slurm's messages came late"; fi
  done
  if [[ $is_alone && ${chosen[*]} != "${nodes[0]}" ]]; then doubt="no other node was heard either"; fi
  for rank in "${!silent[@]}"; do
    case ${failed_early[rank]} in
      '') blame "${node_of_rank[rank]}" "does not answer" ;;
      disk-full) ;; # The others were only quicker to take the last blocks.
      *) note_failure_of "${node_of_rank[rank]}" ;;
    esac
  done
  ((${#silent[@]} > 0))
}

# Takes a rank and what it has waited for, and adds that to the caller's `misses` and `missed_by`.
note_misses() {
  local other node=${node_of_rank[$1]}
  expand_ranks "${2//any/}"
  for other in "${ranks[@]}"; do
    [[ ${awaited_by[other]#any} ]] || continue # It waits for something else.
    other=${node_of_rank[other]}
    [[ " $node ${misses[$node]}" != *" $other "* ]] || continue
    misses[$node]+="$other " missed_by[$other]=$((${missed_by[$other]:-0} + 1))
  done
}

# Bystanders name both ends of a cut too, so a link has failed only if its own ends miss each other.
is_cut() { [[ " ${misses[$1]}" == *" $2 "* && " ${misses[$2]}" == *" $1 "* ]]; }

# Whether a node has a failed link to one that is still in use.
has_cut() {
  local other
  for other in ${misses[$1]}; do
    if [[ -z ${blamed[$other]} ]] && is_cut "$1" "$other"; then return 0; fi
  done
  return 1
}

# Whether two nodes reach each other. While MPI starts, a node is sure to call only its neighbours and the first node,
# so other pairs prove nothing.
network_works() {
  local i
  for ((i = 1; i < ${#chosen[@]}; i++)); do
    is_cut "${chosen[i]}" "${chosen[0]}" && is_cut "${chosen[i]}" "${chosen[i - 1]}" || return 0
  done
  return 1
}

# All ranks live, so those on either side of a cut miss each other. The node that most others miss goes first, which
# voids its own word and clears the far ends of its links. Of equals the last goes, since at the start only rank 0
# looks for all.
blame_cut_off_nodes() {
  local rank other node worst
  local -A misses=() missed_by=() blamed=()
  # After an outage the links return one by one.
  for rank in "${!awaited_by[@]}"; do note_misses "$rank" "${ever_awaited_by[rank]//,/ }"; done
  network_works || doubt="the whole network was down"
  misses=() missed_by=()
  for rank in "${!awaited_by[@]}"; do note_misses "$rank" "${awaited_by[rank]}"; done
  if ! network_works; then
    echo "job.sh: no node reaches another" >&2
    # Of two nodes, one that is cut off looks the same, and only time tells it from an outage.
    ((${#chosen[@]} == 2 && fruitless >= attempts_of_a_pair)) || return
    doubt=''
  fi
  while :; do
    worst=${chosen[0]}
    for node in "${chosen[@]}"; do
      if ((${missed_by[$node]:-0} >= ${missed_by[$worst]:-0})); then worst=$node; fi
    done
    ((${missed_by[$worst]:-0} > 0)) || return
    blame "$worst" "the other ranks cannot reach"
    blamed[$worst]=yes missed_by[$worst]=0
    for other in ${misses[$worst]}; do
      missed_by[$other]=$((${missed_by[$other]} - 1))
      if is_cut "$worst" "$other" && ! has_cut "$other"; then missed_by[$other]=0; fi
    done
  done
}

# A node is left out only on evidence against it. An error that any node could have met, as on a full disk, is none.
blame_nodes() {
  case $cause in
    timed-out) blame_silent_ranks || blame_cut_off_nodes ;;
    crashed) ((${#failed_early[@]} == ${#node_of_rank[@]})) || note_failure_of "$node_of_cause" ;;
  esac
}

# Fills `chosen` and `node_of_rank`, and fails if no node is left.
choose_nodes() {
  chosen=() node_of_rank=()
  local node task
  for node in "${nodes[@]}"; do
    if [[ ${left_out[$node]} ]] || ((${#chosen[@]} == ${#nodes[@]} - spares)); then continue; fi
    chosen+=("$node")
    for ((task = 0; task < ${tasks_on[$node]}; task++)); do node_of_rank+=("$node"); done
  done
  ((${#chosen[@]} > 0))
}

become_step() {
  # As in a requeued job, the ranks of a later attempt wait for the last one's locks.
  export SLURM_RESTART_COUNT=$((${SLURM_RESTART_COUNT:-0} + attempts))
  export SPIKEMUX_FACTS=1 SPIKEMUX_SHARED_FOLDER=1
  unset SLURM_STDERRMODE SLURM_STDOUTMODE SRUN_ERROR SRUN_OUTPUT # They would send the facts elsewhere.
  local tasks=${#node_of_rank[@]} word previous shares
  for word; do
    if [[ $previous == --shares || $word == --shares=* ]]; then shares=$word; fi
    previous=$word
  done
  set -- --processes "$tasks" "$@"
  # Your options were for the tasks of the first attempt.
  if ((tasks != first_tasks)); then
    set -- "$@" --processes "$tasks"
    if [[ $shares == *[0-9]* ]]; then set -- "$@" --shares equal; fi
  fi
  local IFS=,
  # Some versions of srun do not inherit the cores per task. Its own way to end a failed step is SIGTERM, which the
  # ranks would take for a request to stop. A cluster's WaitTime would end them before they give up on the first.
  # A step keeps its cores until Slurm notices its lost node, so the next one overlaps it.
  exec srun --mpi="$plugin" --export=ALL --cpus-per-task="$cores" \
    --threads-per-core="${SLURM_THREADS_PER_CORE:-1}" --kill-on-bad-exit=0 --wait=0 --no-kill=off --overlap \
    --nodelist="${chosen[*]}" --nodes="${#chosen[@]}" --ntasks="$tasks" --distribution=block \
    spikemux "$command" "$start" --out "$folder" --resume "$@"
}

step_ends_within() { timeout "$1" tail --pid="$step" --sleep-interval=0.1 --follow /dev/null; }

# Slurm restarts no rank, so a failed one ends the step. srun would wait for minutes to hear from a lost node.
end_step() {
  for signal in TERM KILL; do
    step_ends_within 2 && return
    kill -"$signal" "$step" 2>/dev/null
  done
}

end_step_soon() {
  if [[ -z $is_ending ]]; then end_step & fi
  is_ending=yes
}

# shellcheck disable=SC2317  # answer_within calls it.
touch_folder() {
  touch -c -- "$folder"
  echo
}

disk_answers() { answer_within 2 touch_folder >/dev/null; }

# Keeps the waits as they are when the first rank gives up.
note_timeout() {
  [[ -z $has_timed_out ]] || return
  has_timed_out=yes
  end_step_soon
  local rank
  for rank in "${!heard_at[@]}"; do
    ((SECONDS - heard_at[rank] <= heard_within_s)) || unset 'awaited_by[rank]'
  done
  disk_answers || has_disk_hung=yes doubt="the disk hung for this script too"
}

# Takes a rank and what it waits for. `ever_awaited_by` keeps what it has stated twice in a row during this wait.
note_wait() {
  if [[ $has_timed_out ]]; then
    # A paused task begins only now, if the starter wakes it to end it. That is no sign of a slow network.
    [[ ${has_begun[$1]} == late ]] || heard_late[$1]=yes
    return
  fi
  ((SECONDS - ${heard_at[$1]:-0} <= heard_within_s)) || ever_awaited_by[$1]=''
  if [[ $2 == "${awaited_by[$1]}" && ,${ever_awaited_by[$1]} != *",$2,"* ]]; then ever_awaited_by[$1]+="$2,"; fi
  awaited_by[$1]=$2 heard_at[$1]=$SECONDS
}

# Takes a rank. Its own word or srun's, whichever comes first, gives it its place in `ends`.
note_gone() {
  [[ ${is_gone[$1]} ]] || ends+=("$1")
  is_gone[$1]=yes
}

note_end() {
  local rank=$1 how=$2
  end_of[rank]=$how
  note_gone "$rank"
  case $how in
    finished)
      # No rank is left to miss a node that is lost now.
      if [[ -z $has_finished ]]; then step_ends_within 30 || end_step & fi
      has_finished=yes
      ;;
    stopped) stop_wanted=yes ;;
    timed-out) note_timeout ;;
  esac
}

# Takes a rank, what it states, and the details. docs/slurm.md lists them.
note_fact() {
  case $2 in
    began) if [[ $has_timed_out ]]; then has_begun[$1]=late; else has_begun[$1]=yes; fi ;;
    met) have_met=yes ;;
    simulates)
      [[ -z $first_step ]] || return
      first_step=$3
      # A signal may have come before there were tasks to get it.
      if [[ $terminated ]]; then on_sigterm; elif [[ $stop_wanted ]]; then on_sigusr1; fi
      ;;
    saved) has_saved=yes fruitless=0 ;; # The folder may be unreadable when the attempt ends.
    asked-to-stop) stop_wanted=yes ;;
    ran-away) stop_wanted=yes has_run_away=yes ;;
    waits) note_wait "$1" "$3" ;;
    ended) note_end "$1" "$3" ;;
  esac
}

# Takes tasks that have failed, such as "2,5-7", and srun's words for it.
note_exits() {
  local rank
  expand_ranks "${1//,/ }"
  for rank in "${ranks[@]}"; do
    exit_of[rank]=$2
    note_gone "$rank"
  done
}

# Before the ranks have met, a fault is one node's only if others get further. So they get the time to give up on it.
is_step_spent() {
  if [[ $have_met$has_finished$stop_wanted ]]; then
    ((${#exit_of[@]} > 0))
  else
    ((${#is_gone[@]} == ${#node_of_rank[@]}))
  fi
}

# Takes how the attempt has ended, and on which node. Only the first counts, since all else may follow from it.
note_cause() { [[ $cause ]] || cause=$1 node_of_cause=$2; }

# Takes a rank that has exited without stating its end.
judge_wordless_exit() {
  if [[ ${has_begun[$1]} || ${exit_of[$1]} == Killed ]]; then
    # A starter may end the step for the first task that fails, before the others can give up on it.
    ((${#failed_early[@]} > 0)) || note_cause crashed "${node_of_rank[$1]}"
  elif ((${#has_begun[@]} > 0)); then
    leave_out "${node_of_rank[$1]}" "cannot start spikemux"
    note_cause lost
  fi
}

# srun's word of an exit can overtake all that the task has stated, so this needs all lines of the attempt.
find_cause() {
  cause='' failed_early=()
  local rank
  for rank in "${ends[@]}"; do
    if [[ $rank == lost ]]; then
      note_cause lost
    elif [[ -z ${end_of[rank]} ]]; then
      judge_wordless_exit "$rank"
    elif [[ $have_met || ${end_of[rank]} =~ ^(finished|stopped|timed-out)$ ]]; then
      note_cause "${end_of[rank]}" "${node_of_rank[rank]}"
    else
      failed_early[rank]=${end_of[rank]}
      [[ $cause ]] || unset 'awaited_by[rank]'
    fi
  done
  # If no rank has got further, the early failures are the run's. It is refused only if they agree on that.
  for rank in "${!failed_early[@]}"; do
    [[ ${failed_early[rank]} == refused ]] || note_cause "${failed_early[rank]}" "${node_of_rank[rank]}"
  done
  ((${#failed_early[@]} == 0)) || note_cause refused
}

have_all_finished() {
  local rank
  for rank in "${!node_of_rank[@]}"; do [[ ${end_of[rank]} == finished ]] || return; done
}

# Runs one step. Sets its `status`, the `cause` of its end, and what blame_nodes needs.
attempt() {
  doubt='' first_step='' have_met='' has_finished='' has_timed_out='' has_disk_hung='' is_ending=''
  has_begun=() end_of=() exit_of=() is_gone=() awaited_by=() ever_awaited_by=() heard_at=() heard_late=() # by rank
  ends=() # ranks as they went, and `lost` for a node
  ((fruitless++))
  post_watchers
  local messages
  local fact='spikemux-fact ([0-9]+) ([-a-z]+) ?([-a-z0-9 ]*)$'
  local task_failed='^srun: error: [^ :]+: tasks? ([0-9][-0-9,]*): (.*)'
  local node_lost='^srun: error: (Node failure on|Task launch .* failed on node) ([^] :[]+)(:|$)'
  { exec {messages}< <(become_step "$@" 2>&1 >&3); } 3>&1
  step=$!
  while read -r -u "$messages"; do
    if [[ $REPLY =~ $fact ]]; then
      note_fact "${BASH_REMATCH[@]:1}"
    else
      printf '%s\n' "$REPLY" >&2
      if [[ $REPLY =~ $task_failed ]]; then
        note_exits "${BASH_REMATCH[@]:1}"
      elif [[ $REPLY =~ $node_lost ]]; then
        leave_out "${BASH_REMATCH[2]}" "srun cannot use"
        ends+=(lost)
        end_step_soon
      fi
    fi
    if is_step_spent; then end_step_soon; fi
  done
  exec {messages}<&-
  # Each signal ends a wait.
  while kill -0 "$step" 2>/dev/null; do wait "$step"; done
  wait "$step"
  status=$?
  note_progress
  find_cause
  # This needs no look at the folder, which the script's own node may be unable to read.
  if ((status == 0)) && have_all_finished; then return; fi
  # The tasks that srun has killed hide a refusal, or the run's end.
  if [[ $cause == refused ]]; then status=2; fi
  if [[ $has_finished ]]; then status=0; fi
  # Otherwise only the folder knows whether the run has finished: a starter may exit with 0 all the same.
  if ((status == 0)) && [[ $(status_of state) != finished ]]; then status=3; fi
}

has_ended() { [[ $status == 0 || $cause == refused || $stop_wanted ]]; }

prepare_next_attempt() {
  local state
  read -r _ _ state _ < <(own_row_of_queue)
  is_live "$state" && ((fruitless < most_fruitless_attempts)) && ! is_past_warning || return
  leave_out_lost_nodes
  blame_nodes
  ((attempts++))
  choose_nodes && echo "job.sh: going on from step $(saved_step '?') on ${#chosen[@]} of ${#nodes[@]} nodes" >&2
}

declare -A tasks_on left_out failed_in suspected_in is_watcher
list_nodes
spares=${SPIKEMUX_SPARE_NODES:-0}
if [[ ! $spares =~ ^(0|[1-9][0-9]*)$ ]] || ((spares >= ${#nodes[@]})); then
  echo "job.sh: SPIKEMUX_SPARE_NODES must be a whole number below the job's ${#nodes[@]} nodes, not '$spares'" >&2
  exit 2
fi
choose_nodes
has_saved='' has_run_away='' is_requeued='' terminated='' stop_wanted=''
first_tasks=${#node_of_rank[@]} attempts=0 fruitless=0
trap on_sigterm TERM
trap on_sigusr1 USR1
command=$(find_command)
if ! mark_folder && answer_within 10 lacks_mark >/dev/null; then ask_for_mark; fi
attempt "$@"
until has_ended || ! prepare_next_attempt || [[ $terminated$stop_wanted ]]; do attempt "$@"; done

if ((status != 0)); then requeue_if_worthwhile; fi
exit "$status"
